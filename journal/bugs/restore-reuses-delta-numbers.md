# A restored cluster gave its original's delta numbers to other writes

**Found by** a review of the stated limits.

**Cause.** The numbers jumped only if the place showed that the original had gone on. After a loss it nearly always has, and the place cannot show it.

**Fix.** Every restore jumps, with its first write.

**Cost.** Earlier releases promised the next number. A program that counts on that, or keeps deltas as `INTEGER`, has to change.

**Tests.** `BackupTest`, and `IncrementalBackupTest.aRestoreStopsAtAnyDeltaAndGivesNoNumberASecondMeaning`.
