# Engines disagree after a recovery whose log ends in a delta that never committed (open)

**Found by** the model tester of the core. A leader logs a write and dies. The others commit another write under that number, and are then lost, and
every node stops. After `cluster recover` from the old leader, the engines that had applied the second write serve it, and one that was down applies the first.
It repeats on real processes.

**Cause.** A recovery keeps its log's uncommitted end, and records the last delta of it. `LostDeltas` keeps any copy that has applied no more than that.

**Why it is open.** Recording the last delta that is known to have committed would rewind copies past deltas that did commit, whose stages may be gone. That would
lose data in the usual recovery. A copy has to store which write each of its last deltas was, which is a change of format. It was found too late for that, and no fix was tried.

**Test.** `RecoveryTest.aRecoveryDoesNotVouchForADeltaWhoseNumberAnotherWriteTook` is expected to fail.
