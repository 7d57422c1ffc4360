# A restored sequence gave out numbers that its rows had

**Found by** a model tester of backups. The restore went to just before a `DROP TABLE`. A restart of the sequence, or a lower `setval`, did the same.

**Cause.** Counters travel only in the checkpoint at an increment's end, where this one was gone.

**Fix.** A commit that drops or sets back a counter carries its last value, and a restore takes that from the commits that it leaves out. A lower `setval` is now an event, so that it is a commit. Increments of format 3 lack these values.

**Test.** `IncrementalBackupTest.aRestoredSequenceIsPastItsRowsWhateverBecameOfItLater`.
