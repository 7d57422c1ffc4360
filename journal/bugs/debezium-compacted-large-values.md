# From a compacted topic, `ingest` stored a row without its large values, or with old ones

**Found by** a model reading the fix for [changes of key](debezium-key-change.md).

**Cause.** An update with a placeholder kept what the table had, though Kafka may have removed the event that had the value.

**Fix.** Such an update stops `ingest` unless its row exists, which is checked within the delta. It also stops if it is its key's first after a gap in a compacted topic, up to where the partition ended when the gap was seen.
That offset is stored under labels of its own, so running `ingest` again does not forget it. The value itself is in no record, and cannot be had.

**Cost.** A query for every 500 such updates. A transaction's marker looks like compaction, so a compacted topic that is written in transactions needs `REPLICA IDENTITY FULL` for large values, and takes up to twice the deltas.

**Tests.** `FeedsTest.anUpdateThatLacksTheLargeValuesOfAnUnknownRowStopsIngest` and `aLargeValueWhoseLastChangeMayBeCompactedAwayIsNotKept`.
