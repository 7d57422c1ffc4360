# One large array parameter ended the gateway

**Found by** the model tester of the clients and rights.

**How it showed.** `invoice = ANY ($1)` with 1.3 million ids ran a gateway of 700 MB out of heap.

**Cause.** The array was part of the scan's program, which was copied for 64 shards at once and counted nowhere. Each element then
became an object, and a set was built before it was counted.

**Fix.** The copies count against the query. If they do not fit, the nodes send rows and the gateway tests them. The set is
counted before it is built, in the gateway too, and other comparisons keep only the extremes. An array that differs from row to
row builds no set: those sets were never given back, which was found by reading.

**Test.** The three tests of arrays in `LargeValuesTest`, seen to fail first. `array-parameter-ends-gateway` exits 0: a gateway of
that size refuses that array with 53200.

**Cost.** With a list of about a megabyte or more, every row of the scan may travel to the gateway.
