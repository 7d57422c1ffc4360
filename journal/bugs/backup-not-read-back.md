# A cluster was emptied on the strength of a backup that nobody had read

**Found by** a model tester of interrupted backups and standbys. With one file stored wrongly, `standby` said that the lost writes were kept, and deleted their only good copy.

**Cause.** Reading back was left to each caller, and `standby` did it neither for the `superseded-` backup nor for its snapshot. It also came after the seal, so a scheduled `--incremental` built on a backup that had failed it.

**Fix.** `Backup` reads every file back before it seals. If one is damaged it deletes its receipts, so the next run copies everything again.

**Cost.** `standby` reads its snapshot once more.

**Test.** `IncrementalBackupTest.aBackupThatDoesNotReadBackIsNotFinishedAndTheNextRunMendsIt`.
