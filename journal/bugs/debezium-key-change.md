# A change of key at Debezium's source lost the row's large values

**Found by** a model tester of feeds, with PostgreSQL 18 and Debezium 3.7. 9.6 KB of text became NULL.

**Cause.** The change comes as a delete and a create with a placeholder. That column was left out, as if the row existed.

**Fix.** The values are read from the old row just before its delete, and the create's partition waits for them. If the two events are not fetched for the same delta, `ingest` stops at the create.

**Cost.** A delta for each such row.

**Test.** `FeedsTest.aRowKeepsItsLargeValuesThroughChangesOfKeyInAnyPartitions`.
