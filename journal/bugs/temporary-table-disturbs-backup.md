# A temporary table failed a restore, or kept a backup from resuming

**Found by** a model tester of interrupted backups and standbys. A rerun of `restore` took its own cluster for one that had been written to. `--resume`, and a backup of a standby, failed once a session had ended.

**Cause.** A restored cluster drops the backup's temporary tables in deltas of its own. And a backup copied their rows, so it needed them to stay.

**Fix.** A restore reads the later deltas, and overlooks those that only drop temporary things. A backup neither copies nor tags a temporary table's rows, which only its session can read.

**Test.** `IncrementalBackupTest.aRestoreEndsWellThoughItsClusterHasDroppedATemporaryTable` and `theEndOfATemporaryTableDisturbsNoBackup`.
