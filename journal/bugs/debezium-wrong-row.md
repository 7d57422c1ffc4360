# `ingest` deleted the wrong row of Debezium's, or none

**Found by** a model tester of feeds, with PostgreSQL 18 and Debezium 3.7. A table with another key than its source's lost the row whose key was 0. A delete that Kafka had compacted away was never applied.

**Cause.** Debezium fills unlogged old values with zeros, and the record's key was never read. Every tombstone was taken to follow a delete that had been seen.

**Fix.** An update or a delete is refused unless the record's key has the table's. A tombstone that follows a gap in the offsets deletes its key's row. A first run begins at offset 0, so an expired snapshot stops it.

**Test.** `DebeziumTest.noRowIsChangedByAKeyThatTheSourceDoesNotLog` and `aTombstoneDeletesItsRowIfTheDeleteBeforeItIsGone`; `FeedsTest.aTopicWhoseSnapshotHasExpiredStopsTheFirstIngest`.
