# A standby that started again kept its former cold files

**Found by** a model tester of interrupted backups and standbys. Purged rows stayed readable there. The watcher could also empty a standby and only then find that it had no cold store for the snapshot.

**Cause.** The new cluster has another id, and never looks at them. The restore's checks came after the deletion.

**Fix.** `FormerColdFiles` notes the id before the data go, and deletes its files at the end. The checks come first.

**Test.** `StandbyTest.aStandbyPastItsBoundSaysSoAndStartsAgainByItself`.
