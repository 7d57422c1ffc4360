# Two chains that began at once shared one consumer

**Found by** a model tester of interrupted backups and standbys. The hourly one moved it on, and retention deleted what the daily one needed.

**Cause.** The consumer was named after the index of the state that was backed up, and both runs had read the same.

**Fix.** From version 4 the consumer is named after the entry that made the backup's first tag, which no two share. At version 3 that tag is named after the state's index, so the second run is refused it and reads a later state, unless it stalls for the whole of the other's backup.

**Test.** `IncrementalBackupTest.eachOfSomeChainsThatBeginAtOnceHasItsOwnConsumer`, `ChainTest.aChainThatStallsAtItsStartForAllOfAnothersBackupHasItsOwnConsumer`.
