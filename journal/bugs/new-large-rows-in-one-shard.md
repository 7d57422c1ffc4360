# A large stage of one shard ran a small node out of heap

**Found by** the model tester of the clients. One COPY of 60 rows of 3 MB that share a shard ended a memory node of 512 MB, and again at its restart.

**Cause.** A stage that does not fit in memory is sorted into files, and all of those were then read at once, each with a batch of megabytes. So the memory still grew with the stage.

**Fix.** The files are merged in further passes until their batches fit in the merge's memory together, or only two are left.

**Test.** `StageMergeTest`. It uses a new entry point, and was not run against the old code.

**Cost.** Such a stage is written and read once more for each pass.

**Rerun.** The find exits 0 on real processes.
