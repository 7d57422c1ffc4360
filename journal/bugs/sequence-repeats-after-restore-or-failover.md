# Sequences gave numbers out twice after a restore or a failover

**Found by** reading the code behind a stated limit.

**Cause.** A restore skipped a fixed 2³² numbers, so two restores of one backup gave out the same. A standby got its counters after a page's rows, so one that was promoted between the two could have a narrow sequence behind its own table.

**Fix.** A restore skips by the backup's age too. From version 4, the entry that saves rows saves the counters that have moved. A kept log and a whole backup always have their counters past their rows, so no column has to be scanned.

A narrow sequence could still repeat, since it skipped only a sixteenth of its rest. From version 5 it is [paced](../sequence-pace.md), and skips all that it can have lost, or else is refused until `setval`.

A counter that was lost beyond the page needed [a further fix](lagging-standby-sequence-behind-rows.md).

**Tests.** `CountersTest.aSecondRestoreOfOneBackupPassesTheNumbersOfTheFirst`, `ReplayedDefinitionsTest.aStandbyThatIsPromotedWithinAPageHasItsSequencePastItsRows`.
