# A deposed leader truncated by a policy that had been removed

**Found by** the model tester of history and schema change.

**How it showed.** The leader was paused, and `retain_history` was reset under its successor. When it woke, the table's floor rose.

**Cause.** It worked out a floor from its stale state, and its client carried `RaiseFloor` to the new leader, which checked nothing.

**Fix.** `RaiseFloor` carries the policy that it follows from, and is refused unless the table still has it. A stale last delta only makes the
floor lower, and tags were already checked in the entry. A move to the cold store by a stale `hot_history` is left alone: it changes no
answer and deletes nothing.

**Test.** `StaleCommandsTest.noHistoryIsDeletedByAPolicyThatHasBeenRemovedOrChanged`, seen to fail before.

**Rerun.** `history/paused-leader-truncates`: exit 1 before, exit 0 after.

**Cost.** One component of format 2.
