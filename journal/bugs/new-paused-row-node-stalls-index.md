# One paused row node stalled reads by an index

**Found by** the model tester of the core.

**How it showed.** Each read by an indexed column took 4.6 s, where the same read without the index was not held up.

**Cause.** With no other row copy to ask, the lookup waited out its call, which is long because a node may be waiting for an
apply.

**Fix.** After 0.1 s it pings the node, and leaves the read to a scan if the ping is not answered within 0.6 s.

**Test.** `IndexesTest.aLookupByIndexDoesNotWaitOutASilentNode`, seen to fail first. The find passes on real processes.

**Cost.** None.
