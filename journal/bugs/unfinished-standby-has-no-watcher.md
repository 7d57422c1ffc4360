# A standby whose command had not ended well never started again by itself

**Found by** a model tester of the operator's tools, by reading.

**Cause.** `standby` noted the primary's folder for the watcher only after the standby had caught up. One whose command ran out of time, or was killed, followed all the same.

**Fix.** The folder is noted before the cluster is formed, or as soon as an existing one follows.

**Test.** `KilledCommandsTest.soDoesAStandbyThatIsKilledAtEachStepOfItsFirstStart`.
