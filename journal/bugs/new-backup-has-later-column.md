# A backup's files had a column that was added after its delta

**Found by** the model tester of the operator's tools, once.

**Cause.** An engine node encoded each file with the table's columns of that moment.

**Fix.** It uses those that the table had at the file's last delta.

**How bad.** The values were all NULL. On the old code, a restored table that gave the same id to a column of another type still answered rightly, so backups of format 1 need nothing.

**Test.** `BackupTest.aBackupHasNoColumnFromAfterItsDelta`, on real processes. It failed before.

**Cost.** None.
