# Long values in one expression ended engine nodes

**Found by** the model tester of the clients' open leads.

**How it showed.** `max(v || (v || (repeat('x', 1000000) || v)))` ran each node that was asked out of heap.

**Cause.** Each value could take a 24th of the heap for one batch. Several were alive at once in each running scan, and no budget
counted them.

**Fix.** `Allowance` counts the values that are alive, as they grow, against the scan's or the query's memory. A batch that does
not fit is computed in halves. A single row makes its scan try again, or fail with 53200.

**Test.** `LargeValuesTest.theValuesOfAnExpressionCountAgainstTheMemoryOfItsNodeOrGateway`, seen to fail first. The find expects
the length 1000012, where the greatest value has 1000006. A copy with that put right needs 20,000 rows to end the nodes of format
2, and exits 0 with the fix.

**Cost.** A few additions for each call and batch.
