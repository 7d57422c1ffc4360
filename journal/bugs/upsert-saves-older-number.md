# An upsert saved a lower number after a higher one

**Found by** a model tester of the record of requests.

**How it showed.** Concurrent `UPSERT ... VALUES (1, nextval('s'))` made a row's number fall.

**Cause.** Such an upsert read nothing, so nothing overtook it. One that did run again kept its numbers, by a look at its tokens.

**Fix.** An upsert that has drawn a number depends on its keys. Its plan decides whether it keeps its numbers: only if it can replace no row.

**Cost.** Such upserts run again when they meet in a shard, and may leave gaps.

**Test.** `SequenceOrderTest.aRowsNumberRisesWithEachDelta`.
