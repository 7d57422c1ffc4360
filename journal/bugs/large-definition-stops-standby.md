# One new label of an enum stopped a standby for good

**Found by** a model tester of standbys. The commit did not fit an entry of the standby's log.

**Cause.** Each of 120 columns repeats 3,000 labels, and zlib sees only 32 KB back.

**Fix.** Version 4 uses Zstandard. A commit that is still too large gets 72000, so that a standby takes a snapshot and a backup begins a chain, and none holds an increment that cannot be replayed.

**Test.** `IncrementalBackupTest.aNewLabelOfAMuchUsedEnumIsSmallEnoughToReplay` and `DeltaReaderTest`.
