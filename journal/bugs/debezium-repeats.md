# A restarted connector doubled rows, and took history backwards

**Cause.** Debezium sends its last events again, or its whole snapshot, and `ingest` took each record for new.

**Fix.** `Repeats` [passes over events that it has seen](../debezium-tables-are-replicas.md#repeats). A second snapshot stops a table with no key.

**Tests.** `FeedsTest.aTableEqualsItsSourceThroughSharedKeysAndRepeats` and `aSecondSnapshotDoesNotDoubleATableWithNoKey`.
