# After `cluster up`, an interrupted restore could not be finished

**Found by** a model tester of interrupted backups and standbys. The cluster stayed read-only.

**Cause.** `cluster up` deleted the note by which a rerun knows its cluster.

**Fix.** It keeps the note while increments remain to be replayed, and says so.

**Test.** `IncrementalBackupTest.aRestoreStopsAtAnyDeltaAndGivesNoNumberASecondMeaning`.
