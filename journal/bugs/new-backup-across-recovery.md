# A backup that ran across a recovery held rows of two histories

**Found by** reading, as a lead, and then by the model tester of the operator's tools.

**How it showed.** Pause a backup, lose its delta in a `cluster recover`, commit another write under that number, and let the backup go on. It exited 0, and restored to parts of both writes.

**Cause.** A backup tries each request again while nodes are away, and names its delta only by number. Nodes name their recovery in each call, but tools did not. Only `--resume` looked, and it
compared the recoveries' last deltas, which two recoveries can share.

**Fix.** A backup's calls name the recovery of its state, so no node from before or after answers them. A node that refuses twice is asked whether it has seen a new recovery, and then the backup ends at once
with that reason. `--resume` compares the recoveries' ids.

**Not taken.** One check before sealing would copy for hours in vain, and would let an old run that was cut off answer a new backup.

**Test.** `AcrossRecoveryTest`, seen to fail without the fix.

**Rerun.** The tester's `backup-spans-recovery` exits 0.

**Cost.** A recovery ends a running backup even if it lost nothing.
