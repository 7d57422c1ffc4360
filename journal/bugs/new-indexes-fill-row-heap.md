# Indexes on small tables ran a row node out of heap

**Found by** the model tester of the core. Twelve tables of 55,000 rows with 8 indexes each ended a node of 500 MB, and again at its restart.

**Cause.** Each index of each copy let 16 KiB of entries wait for a checkpoint, as objects five times that size, and nothing added them up. Each index
of a running apply also had a whole sort buffer.

**Fix.** The entries lie in one array. All that wait share a sixteenth of the engine's memory, and when that is full an index with more than half a fair share
writes its own out. An apply's indexes share one sort buffer's worth.

**Test.** `IndexTest.theEntriesThatWaitForACheckpointShareOneBudget`, which failed before.

**Cost.** More small segments when memory is short. A lookup that passes the filter reads up to 16 KiB in place of searching a set.

**Rerun.** The find exits 0 on real processes.
