# A change on its own that read its table's history overwrote acknowledged rows

**Found by** the model tester of the clients.

**How it showed.** Four clients sent `UPSERT INTO t SELECT max(k) + 1, 0 FROM t FOR SYSTEM_TIME ALL` outside `BEGIN`. 80 were acknowledged, and about 22 rows existed.

**Cause.** Only a scan of current rows made such a statement take its table's lock. `ALL` also ends at the statement's delta, but its commit checked no shard.

**Fix.** Both kinds of read go through `LockingScans`. The other periods name their delta by a literal or a parameter, so what they read cannot change.

**Test.** `SmallWritesTest.soDoesOneThatReadsItsTablesHistory`, seen to fail first.

**Rerun.** The find exits 0 on real processes.

**Cost.** Such a statement takes the lock, like any that scans.
