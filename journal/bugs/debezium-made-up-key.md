# Under `REPLICA IDENTITY USING INDEX`, `ingest` deleted the row whose key was 0

**Found by** a model tester of [the earlier fix](debezium-wrong-row.md), with real Debezium.

**Cause.** The source logs the index's columns, and Debezium fills the primary key with zeros. Only the key's names were checked.

**Fix.** A delete whose key has such a value, and which has real values outside it, is compared with the table. `ingest` stops if those are not its key's row's, but exactly one other's.

**Cost.** A query, and perhaps a statement, for each delete of a real key with a zero under `REPLICA IDENTITY FULL`. That needs `SELECT` on the table.

**Test.** `FeedsTest.aKeyThatDebeziumMadeUpDeletesNoRowAndARealZeroDoes`.
