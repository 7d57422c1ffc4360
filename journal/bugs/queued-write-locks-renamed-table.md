# A write that waited behind a swap of names lost an update

**Found by** a model tester of transactions.

**How it showed.** An `UPDATE` or `SELECT ... FOR UPDATE` waited while two tables swapped names. It then held the old table, and read the new one before it had its lock.

**Cause.** The statement locked the id that the name had before the wait.

**Fix.** It resolves its names again under the lock, takes what they now mean, and frees the other table ([design](../names-after-a-wait.md)).

**Test.** `QueuedStatementsTest.afterASwapAStatementHoldsTheNewTableAndLeavesTheOld`, seen to fail first.

**Cost.** None.
