# A table that a replay left out kept its views and foreign keys

**Found by** model testers of backups and of the standby.

**How it showed.** A standby, or a restore to an earlier delta, loses a table whose rows were purged before they could be copied. Its views, the foreign keys to it and `pg_dump` then gave XX000.

**Cause.** The replay removed only the table and its rights.

**Fix.** From version 4, each replayed commit drops what names a table that is gone (`Repairs`). The upgrade to version 4 and a restore do the same for what is there already.

**Test.** `TwoSitesTest.whatDependsOnATableThatWasPurgedUnreadGoesWithIt`, seen to fail first.

**Cost.** None.
