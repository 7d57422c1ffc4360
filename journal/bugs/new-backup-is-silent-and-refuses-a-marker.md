# `backup` printed no progress, and refused an empty folder in a bucket

**Found by** the model tester of the operator's tools.

**How it showed.** A long `backup` printed nothing until it ended, though the changelog says that it does. And after an empty object `PATH/` had been put, as
a console's "create folder" does, `backup --to s3://BUCKET/PATH` was refused.

**Cause.** The command gave its `Operator` no listener, so the lines were dropped. The marker was listed as a file with an empty name, and taken for another run's.

**Fix.** The command passes its listener, and says when it begins to read the backup back. A place's names leave the empty one out.

**Tests.** `BackupTest.aBackupThatTakesLongTellsHowFarItIs` and `backupsGoToABucketEachUnderItsOwnPath`, both seen to fail without their fixes.

**Rerun.** The command printed its progress while it wrote to a marked path in MinIO, and the backup restored.

**Cost.** None.
