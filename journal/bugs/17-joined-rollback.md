# A joined ROLLBACK was acknowledged, and its rows committed

**Found by** the model testers of the write path and of recorded requests.

**How it showed.** With the catalog away for `max_wait`, a joined connection's `ROLLBACK` succeeded, and the owner later committed
its rows. A `ROLLBACK` after the owner's `COMMIT` succeeded too.

**Cause.** The rollback was tried once, and its failure only logged.

**Fix.** `JoinedRollbacks` answers 40003 unless the write can no longer commit with those rows, and goes on trying in the
background. An error on a joined connection gets the same, with the first error as its detail.

**Tried and dropped.** Keeping the stream open until the joined transaction ends would refuse the commit of every program whose
driver sends its own `BEGIN` on joined connections.

**Test.** `OutcomesTest.aJoinedRollbackThatCannotReachTheCatalog...` and `aJoinedTransactionWhoseRowsHaveCommitted...`, seen to
fail first. `CursorsAndSavepointsTest` now expects 40003 where it expected 0A000 for rows that had committed. Both finds pass on
real processes.

**Cost.** While the catalog is away, an error on a joined connection is sent up to `max_wait` later.
