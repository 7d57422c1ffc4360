# After a restart, lookups no longer saw through a draining stage

**Found by** the model tester of the write and read path: 55000 for every shard that had yet to drain, though each node had the whole stage on its disk.

**Cause.** Lookups used only chunks that were in memory, and at most 512 of them. A restart, a full cache or a long backlog each broke that.

**Fix.** Such a lookup, or read of a few rows, leaves the network thread and reads the chunks from the stage's files, one at a time. It keeps them if there is memory
to spare, so the next is quick again. Two run at once and 256 may wait; more are refused and asked again.

**Test.** `DrainingStageTest`, whose three cases failed before. Its first version passed on the old code, because a second memory node answered.

**Cost.** While a stage fits in no cache, each lookup reads up to its shard's whole stage.

**Rerun.** The find exits 0 on real processes.
