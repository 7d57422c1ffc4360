# `ALTER TABLE IF EXISTS ... TRUNCATE HISTORY` cut a dropped table's history

**Cause.** The statement had learnt to reach dropped tables, and looked for one before it looked at `IF EXISTS`. A script that had always done nothing after the drop could now destroy the table's last rows.

**Fix.** Under `IF EXISTS` a dropped table does not exist.

**Test.** `DroppedHistoryTest.neitherAFormerNameNorIfExistsReachesIt`.
