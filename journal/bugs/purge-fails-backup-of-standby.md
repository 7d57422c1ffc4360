# A purge on the primary failed a backup of its standby

**Found by** a model tester of interrupted backups and standbys. The backup blamed a dropped tag.

**Cause.** A replay takes over a purge or a truncation whatever the standby's own tags hold.

**Fix.** The follower waits before such a commit until the backup's tag has gone.

**Cost.** The standby lags for the rest of that backup, and a failover meanwhile loses more.

**Test.** `SiteChangesTest.aPurgeWaitsForABackupOfTheStandby`.
