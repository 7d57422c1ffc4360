# One old disk hid that two spares had taken votes

**Found by** a model tester of the record. Two spares took votes, and one former voter returned as a spare and dropped its log. After a power cut the remaining first voter had an old disk.
The first three started without an acknowledged delta, and gave its number to another write.

**Cause.** No gate waited for a spare, and a dropped log counted as a harmless minority. The true voters would then have dropped their logs too, since a spare did not check that the leader had its committed entries.

**Fix.** With no leader, a gate waits for the spares: at first only if a voter had lost its data, and [now always](two-old-disks-hide-seated-spares.md). A spare keeps a log whose snapshot, or a finished exchange of voters, shows committed entries that the leader lacks.

**Test.** `SparesTest.oldDisksThatHideTwoExchangesCostNoDelta`.

**Cost.** With no leader, a dead spare means a wait for it or for `cluster recover`.
