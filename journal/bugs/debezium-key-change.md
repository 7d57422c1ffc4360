# A change of key at Debezium's source lost the row's large values

**Found by** a model tester of feeds, with PostgreSQL 18 and Debezium 3.7. 9.6 KB of text became NULL.

**Cause.** The change comes as a delete and a create with a placeholder. That column was left out, as if the row existed.

**Fix.** The values are read from the old row just before its delete, and the create's partition waits for them. If the two are not fetched together, `ingest` finds the delete in the topic.
If that is still ahead, it waits. If it is behind, the labels say which delta applied it, and the row is read at the delta before. So no delta changes a row and then deletes it in that way.

**Not chosen.** Holding the delete back until its create comes, which would wait for ever if that was filtered out. Looking the old key up in the history, which cannot tell two uses of one key apart.

**Cost.** A query for each such row, and another delta where the row has just been changed. With real Debezium, 2,250 such changes among 11,550 records took three minutes on a machine at six times its capacity, and the table equalled its source.

**Tests.** `FeedsTest.aRowKeepsItsLargeValuesThroughChangesOfKeyInAnyPartitions`, `aRowKeepsItsLargeValuesThroughAChangeOfKeyThatSpansDeltas` and `largeValuesFollowRandomChangesOfKeyHoweverTheRecordsAreCut`.
