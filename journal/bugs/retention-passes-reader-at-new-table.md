# A floor at a table's first delta ended the stream

**Found by** a model tester of standbys. A standby needed a new snapshot, though nothing that it needed was gone.

**Cause.** `SpanServer` asked for the delta before the table existed.

**Fix.** It reads all of a new table's versions from its first delta.

**Test.** `IncrementalBackupTest.retentionLeavesAChainTheFirstRowsOfANewTable`.
