# Events with two readings were stored by a guess

**Cause.** A NULL replaced a large or a nested array. A table with no key doubled a repeat whose original Kafka had deleted, and dropped an equal row after a restart. Compaction lost a row under a deferrable key, and so did a transaction that inserted more keys than there was room for. A delete whose tombstone had expired left its row.

**Fix.** [Each stops `ingest`](../debezium-tables-are-replicas.md#where-the-events-hold-no-evidence), and names the way out.

**Tests.** `ForgettingTest`, `DebeziumTest`, and in `FeedsTest` `aNullThatMayStandForALargeArrayDoesNotReplaceIt`, `aRepeatOfWhatKafkaHasDeletedDoesNotDoubleATableWithNoKey` and `aDeleteWhoseTombstoneMayHaveExpiredStopsIngest`.
