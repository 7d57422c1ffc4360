# A restore to the end of an older chain used its successors' numbers again

**Found by** reading `RestorePoint` against the manual, while writing the first test that restores from a bucket.

**How it showed.** A place had a second chain. A cluster restored to the last delta of the first gave its next write a number that the second chain holds for another.

**Cause.** Only the chain that was restored was asked for later deltas.

**Fix.** Any later chain, even an unfinished one, makes the numbers jump.

**Test.** `IncrementalBackupTest.aBucketsPositionHoldsRetentionBackAndOnceItIsPassedAWholeBackupFollows`.
