# Merges of long rows ended a small analytic node

**Found by** a model that tried the lead of long rows that no budget counts.

**How it showed.** Eighteen deltas, each of eight new 7 MB rows in four shards, and no reads. An analytic node of 400 MB ran out of heap, and again after its restart.

**Cause.** A merge holds a chunk of each of up to 16 runs, or of all parts, and several merges run at once. A chunk is at most 1 MB, unless it is one long row.

**Fix.** In the column and analytic engines, merges share half the engine's memory for such rows (`MergeRoom`). A merge takes only as many of its runs as fit, at least two, and waits for the room.
The row and memory engines already read one long row at a time.

**Test.** `LongRowMergesTest`, seen to fail first. **Rerun.** The same load ends no node, nor does one of 34 deltas.

**Cost.** A merge first reads the directory of each chunk of one row. On a small node, long rows are rewritten more often.
