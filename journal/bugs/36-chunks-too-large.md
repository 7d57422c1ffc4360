# A chunk could be too large to stage or to fetch

**Found by** the model testers of the write path and of the core.

**How it showed.** A partial UPSERT of 4,000 rows of 20 KB got 55000, as if nodes were down. A committed chunk of 66.6 MB could
never be fetched behind a small one.

**Cause.** One batch went into one chunk whatever its size, and a reply to a fetch added a chunk of any size to those before it.

**Fix.** Changes reach a stager in pieces of at most 4 MB or one row, and a shard is flushed at 24 MB. A chunk that does not fit
in a reply is fetched alone, which also serves stages from before an upgrade.

**Test.** `LargeRowsTest.oneBatchOfManyLargeRows...` and `StageServerTest.aLargeChunkIsFetchedAlone...`, seen to fail first. Both
finds pass on real processes.

**Cost.** One more copy of a batch of over 4 MB.
