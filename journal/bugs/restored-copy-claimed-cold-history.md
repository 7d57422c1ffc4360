# A restored copy claimed history that it lacked

**Seen.** Just after a restore, one engine gave 1,842 of 2,000 rows at an archived delta, and `CHECK TABLE` showed the engines apart. It happened in some restores and not in others. No release had it.

**Cause.** A new copy asks its peers how far back their history goes, so that it keeps what an absent catalog member may need. In a restore every copy starts empty, and one that
has been opened but not yet built answers 0. The asker took that floor, and was then built from the backup's files, which hold only the hot versions. So it never looked in the cold store.
A trace in a failing run showed three copies that took the floor 0 in place of 47.

**Fix.** A copy that has a backup's files does not ask its peers, and an empty copy refuses the question.

**Tests.** `BackupTest.aClusterOfAnotherShapeHasAllThatWasThereWhileHistoryMoved` and `ReleasedFormatsTest.aBackupRestoresToTheSameAnswersOnEveryEngine` found it, but meet the race only by chance.
`EmptyCopyTest` checks the refusal every time.
