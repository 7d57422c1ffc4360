# A standby's watcher replaced the last copy of the data

**Found by** a model tester of the operator's tools. A new start had failed after the old data were cleared, and then the primary's disk was lost. When an empty cluster came up in its folder, the watcher replaced `standby-snapshot/` with a snapshot of that.

**Cause.** Nothing compared a snapshot with the primary before it was deleted. `cluster promote` likewise deleted one that was ahead of the promoted standby.

**Fix.** A snapshot is deleted only if the primary has all of it. Otherwise the watcher stops and says so, and the two commands keep it as a `superseded-` backup.

**Test.** `KilledCommandsTest.aClearedSiteKeepsASnapshotThatItsPrimaryLacksAndNothingInItsServer` and `aSiteThatWasPromotedAsItWasAboutToBeClearedKeepsItsRowsAndALaterSnapshot`.
