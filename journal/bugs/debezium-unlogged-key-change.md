# Under `REPLICA IDENTITY USING INDEX`, a row whose key changed stayed under its old key too

**Cause.** The source logs no old key, so Debezium sends a plain update under the new one. And a NULL for an array beside an old row was not checked without `SELECT`, or after a gap of compaction.

**Fix.** `UnknownRows` stops at an update with no old key whose row the table lacks, and at such a delete by a key of zeros. Those NULLs stop it too. Compaction, or a connector with no snapshot, gives the same events,
so `--plain-identity` states that the source is not of this kind.

**Not chosen.** Stopping only if another row shares a value, as the index's columns would. That takes a scan for each row, nearly always finds one, and misses an index on a column that the table leaves out.

**Cost.** Without the option, `SELECT` and a query for each 500 updates that have no old row.

**Tests.** `FeedsTest.aKeyThatTheSourceHasNotLoggedLeavesNoRowBehind`, `DebeziumTest.afterAGapSuchANullIsStoredOnlyIfTheOldRowIsKnownToBeWhole`.
