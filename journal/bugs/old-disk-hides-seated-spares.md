# One old disk hid that two spares had taken votes

**Found by** a model tester of the record. Two spares took votes, and one former voter returned as a spare and dropped its log. After a power cut the remaining first voter had an old disk.
The first three started without an acknowledged delta, and gave its number to another write.

**Cause.** No gate waited for a spare, and a dropped log counted as a harmless minority. The true voters would then have dropped their logs too, since a spare did not check that the leader had its committed entries.

**Fix.** With no leader, a gate waits for the spares if any voter of the best log has lost its data. A spare keeps a log whose snapshot, or a finished exchange of voters, shows committed entries that the leader lacks.

**Test.** `SparesTest.oldDisksThatHideTwoExchangesCostNoDelta`.

**Cost.** With no leader, a wiped voter and a dead spare together need that spare or `cluster recover`.
