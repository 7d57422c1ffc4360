# Members that had run out of room waited for a dead one, or started unaided and lost deltas

**Found by** the model tester of the core. With one member dead and another's disk full for a moment, the catalog waited for the dead one or for `cluster recover`.

**Cause.** The member went to its gate, which assumes that it has forgotten votes and entries.

**First attempt.** It started again unaided if its folder had all that it had synced. The same tester found two ways in which that lost acknowledged deltas, and it was undone.

1. Both followers' disks fill, and the leader dies. A follower had acknowledged an entry that its log did not take. Given room, the two elect a leader without that entry.
2. Two members wait with full disks, `cluster recover` goes on from the third, and that one dies. The two commit on their old log, which the recovered one outranks at the next start.

**Fix.** Each way turned out to be a bug of its own, which lost deltas without any such start: `new-follower-acknowledges-from-memory.md` and
`new-old-log-goes-on-beside-recovery.md`. With both fixed, the member starts unaided again.

Is there a third way? The member has its term, a spent vote and every entry that it acknowledged, which is all that Raft asks of a restart. Gates and recoveries
draw the same conclusions from a waiting member's log and term as from a running one's. So it can do nothing that a paused member could not. Like a paused one, it must be stopped if a recovery left it out.

**Tests.** In `BadDiskTest`, `aMemberThatOnlyRanOutOfRoomDoesNotWaitForADeadOne` had been expected to fail. `aMemberThatRanOutOfRoomAndHasLostEntriesWaitsForTheDeadOne`
was seen to fail without the check of the log, and `membersDoNotGoOnWithTheLogThatARecoveryReplaces` without the second fix.

**Rerun.** On real processes with tmpfs disks, the stall showed before and not afterwards. Both ways were run again, and lost nothing.

**Cost.** None beyond those two fixes'.
