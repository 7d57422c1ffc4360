# Many lookups of long rows ended an engine node

**Found by** a model, trying a lead on real processes. Forty clients read rows of 7 MB by an index or a key's first column. Row, column and analytic nodes of 400 MB each ran out of heap.

**Cause.** No budget counts what a lookup reads. A node had a thread for them on each core, whatever its heap. An index lookup fetched eight rows at once, and a range's cursor held a long row of each run.

**Fix.** A node has one such thread for each 128 MB of heap, and at least two. An index lookup fetches one row at a time. A range whose cursor passes 12 MB is left to a scan, which waits for its memory.
Copies also compare themselves with unwitnessed cold files one at a time; that was not seen to fail, and has no test of its own.

**Test.** `LookupMemoryTest`, seen to fail. The forty clients then ended no node.

**Cost.** A heap under 4 GB on 32 cores has fewer lookups waiting for disks or servers at once. Not measured.
