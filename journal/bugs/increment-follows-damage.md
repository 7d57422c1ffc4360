# An incremental backup succeeded on a chain that could not be restored

**Found by** a review of the stated limits, and a model tester of interrupted backups.

**Cause.** A run read only the last increment again. Nothing recorded how far a chain had got, so the loss of its last increment left no trace. With `contents` damaged, any cluster could add to the place.

**Fix.** Every run reads the whole chain, unless it has `--no-verify`. An empty file marks the end of each increment, so a restore and the next run both say that one is missing. The increments name the cluster too. The half-written files of killed runs are deleted.

**Cost.** A run takes as long as reading its chain, though it still writes only what changed.

**Tests.** `ChainTest`, and `IncrementalBackupTest.damageSpoilsNoEarlierIncrementAndIsBackedUpAgain`.
