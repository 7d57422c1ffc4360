# A change that called write_id() was acknowledged and lost

**Found by** the model testers of the write path and of the core.

**How it showed.** `BEGIN; UPSERT INTO audit VALUES (1, write_id()); COMMIT` saved nothing. A large such change sent chunks that
its commit did not list, and no engine could apply the delta.

**Cause.** `write_id()` shared the write in mid-statement. That drained the write's own stream once, the statement went on adding
to it, and the commit of a shared write looks only at closed streams.

**Fix.** `Write` shares only when the running statement has ended; the client has no id before then. The drained stream is closed,
and a closed `Stager` refuses rows. A node refuses new chunks for a shard that it has sealed, but for those of the settlement.

**Test.** `OutcomesTest.aChangeThatCallsWriteId...` and `aLargeChangeThatCallsWriteId...`, and
`StageServerTest.aSealedStageTakesNoMoreChunks...`, each seen to fail first. Both finds pass on real processes.

**Cost.** None.
