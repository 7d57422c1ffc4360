# `load --watch` lost the rest of a file silently if it was restarted

**Found by** a model reviewing [an earlier fix](watch-saves-half-a-file.md).

**Cause.** A file that may have been written in place is watched for growth after it is saved, but that list was only in memory.

**Fix.** The list is a file in the watched folder, written before the delivery leaves `_loading`. The first half is still saved, which [cannot be helped](../limits-of-copies.md#no-fix-is-possible).

**Test.** `IntakeTest.aFileThatGrowsAfterItWasSavedStopsTheOthersThoughAnotherLoaderSavedIt`.
