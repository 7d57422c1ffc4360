# A recovery kept a write that never committed, and whose rows were gone

**Found by** reading the fix of [the bug before it](new-recovery-keeps-uncommitted-delta.md), and then on real processes. Cut the leader off during the COMMIT of 3,000 rows, and kill it
and the gateway. The others roll the write back, and the engine nodes delete its stage. Stop every node, and recover from the old leader. Every engine then refused the table with 55000, for good.

**Cause.** A recovery keeps its log's uncommitted end. Only a node that was still running could show that it had never committed.

**Fix.** Before an engine node deletes a stage, it stores the list of terms by which it does (`LastSweep`), and it gives that out even while it waits for the catalog. So a node that sealed a write
has either its rows or the proof. The recovery ends before the first staged write with such a proof against it (`DoubtfulStages`). That also covers a second recovery from the same folder.
If no sealer of such a write answers, a local cluster's are started, and otherwise the plan says which to start.

**Not taken.** The list that a node applies from would have done, but storing it earlier would make a node that had once met a catalog on old disks give up real deltas. Keeping the stages
of writes that were open at an election would hold gigabytes for as long as a member is dead.

**What is left.** An operator can go ahead without those nodes, since they may be lost too. Then nothing tells such a write from an acknowledged one, and it is kept. A node whose disk is
full deletes the stage without the note.

That case was run on real processes, by `--config` with every engine node down. No read was wrong: on all four engines scans and lookups from that delta on got 55000, as did `INSERT` and `CHECK TABLE`, and the delta
before it read right. Other tables worked. But `sys.deltas` lists the write with its label, and an `UPSERT` commits that can never be read. Copying the table as of the earlier delta and purging it cleared every node.
No fix was tried. Ending the log before the write would drop acknowledged deltas whenever its sealers are merely down. When one returns with its proof, later deltas may have been acknowledged already.
`aWriteWhoseStageIsGoneIsNotKeptThoughItsSealersAnswerTooLate` is expected to fail.

**Tests.** The catalog's `RecoveryTest.aWriteWhoseStageALaterLeaderHadDeletedIsNotKept`, which shows the old outcome too, as the plan with no sealer, and
`aStagedWriteThatCommittedIsKeptThoughItsStageHasGoneSince`. Two cases of `StageServerTest`. The kept log of `ReusedDeltasTest` now ends in such a write. All were run only with the fix.
The simulation's check that a settled node keeps no stage or fence under `host/` now excepts `swept`, which is one file that is meant to stay.

**Rerun.** The case above failed before the fix. With it four engines answer and take writes, after one recovery and after a second from the same folder.

**Cost.** One small synced file on each engine node for each term in which it deletes a stage. `cluster recover --dir` may start engine nodes, even without `--yes`, and then takes 10 s longer.
