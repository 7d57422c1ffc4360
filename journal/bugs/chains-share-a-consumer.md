# Two chains that began at once shared one consumer

**Found by** a model tester of interrupted backups and standbys. The hourly one moved it on, and retention deleted what the daily one needed.

**Cause.** The consumer is named after the index of the state that was backed up, and both runs had read the same.

**Fix.** A new backup's first tag is named after that index too. So the second run is refused the tag, and reads a later state. Only a run that stalls between its read and its tag for the whole of the other's backup gets past that.

**Test.** `IncrementalBackupTest.eachOfSomeChainsThatBeginAtOnceHasItsOwnConsumer`.
