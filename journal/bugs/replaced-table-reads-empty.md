# A restore or a standby showed a purged table as empty

**Found by** model testers of backups and of standbys. One transaction had dropped a table, made it again and filled it. It was purged before its rows were copied.

**Cause.** `Batches` looked a delta's tables up by name, found the dropped namesake, and so missed nothing.

**Fix.** It also looks at the ids in the commit's definitions.

**Test.** `IncrementalBackupTest.aTableThatReplacedAnotherAndWasPurgedUnreadIsNotTakenForEmpty`.
