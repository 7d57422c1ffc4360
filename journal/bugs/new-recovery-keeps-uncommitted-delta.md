# Engines disagreed after a recovery whose log ended in a delta that never committed

**Found by** the model tester of the core. A leader logs a write and dies. The others commit another write under that number, and are then lost, and
every node stops. After `cluster recover` from the old leader, the engines that had applied the second write served it, and one that was down applied the first.

**Cause.** A recovery keeps its log's uncommitted end, and recorded only the last delta of it. `LostDeltas` kept any copy that had applied no more than that.

**Fix.** A term has one leader, so a delta's term says which write it is. The state lists where each term begins (`Lineage`), and an engine node stores that list before it applies
a delta of a new term. After a recovery it rewinds to where its list parts from the catalog's, as in [the other bug](new-second-recovery-skips-rewind.md).
If a running node shows that the log's end never committed, the recovery leaves it out (`Salvage`). The plan and `MovedHistory` compare lists too, where they compared numbers.

**Not taken.** Keeping only what is known to have committed would lose acknowledged deltas in the usual recovery. A random name for each leader, put in its entries,
could outlive its term between being read and being logged.

**What is left.** With no such node the first write is kept. If it was staged, its rollback may have deleted the rows, which is [another bug](new-recovery-keeps-write-without-rows.md). Deltas that format 1 logged have no term in the list.

**Tests.** `ReusedDeltasTest.enginesGiveUpADeltaWhoseNumberTheKeptLogGaveToAnotherWrite` on real processes, `AppliedLineageTest`, and the catalog's
`RecoveryTest.aDeltaThatARunningNodeKnowsNeverCommittedIsNotKept`, all run only with the fix. `aRecoveryDoesNotVouchForADeltaWhoseNumberAnotherWriteTook` was expected to fail, and now compares the lists.

The first of those once hung by a race in its own set-up: the write that stands for the uncommitted one was released before its copies were put back, so its rows were nowhere, and
the engines rightly refused. It now keeps an engine down during that write.

**Rerun.** With the leader cut off by a firewall during COMMIT, the four engines gave `second first second second` at that delta before, and give `first` now.

**Cost.** As in the other bug.
