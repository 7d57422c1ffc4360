# `standby`, run again, wiped a promoted site

**Found by** a model tester of the operator's tools. The first run was killed just after it had formed the cluster. That site served, was promoted and took writes. The rerun deleted them, with no backup.

**Cause.** The command trusted the file `unformed`, which only the end of a restore or `cluster up` removed.

**Fix.** `standby` and its watcher first ask the catalog's members, as `cluster up` does. A promotion removes the file before it takes effect, since a standby that was about to be cleared has it too.

**Test.** `KilledCommandsTest.soDoesAStandbyThatIsKilledAtEachStepOfItsFirstStart` and `aSiteThatWasPromotedAsItWasAboutToBeClearedKeepsItsRowsAndALaterSnapshot`.
