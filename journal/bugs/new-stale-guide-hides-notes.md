# A stale running node hides the engine nodes' notes from a recovery (open)

**Found by** the model tester of the fix for [bug 8](08-recover-loses-kept-table.md).

**How it showed.** The kept log had no cold file, and a paused gateway had missed a later rewrite. That gateway guided `cluster recover`, so the state listed swept files. Kept deltas got XX001, though every engine node knew of the rewrite.

**Cause.** `HistoryNotes.of` asks nobody if the kept state has no cold range, whatever the guide adds.

**Fix.** Guides and notes are gone: [no file is swept until every voter knows](../recover-forwards.md).
