# `ingest` stored other values than Debezium's source had

**Found by** a model tester of feeds, with PostgreSQL 18 and Debezium 3.7. A BYTEA got the letters of its hex digits, a NULL became the column's default, `1 month` became 730.5 hours, and an untouched large DATE[] became 28 days of 1970.

**Cause.** Each value was taken to be in Debezium's default, exact spelling. The placeholder for a large value was looked for only after its numbers had become dates.

**Fix.** The placeholder is compared as it was sent. Where a record or its schema shows two readings, `ingest` stops and names the setting; `--bytes` and `--sends-nulls` say which holds.

Three losses leave no trace in any record, so only the connector's settings prevent them, and the manual gives those. By default a `TRUNCATE` sends no event. NaN comes as a plain null. So does an untouched large array of some types.

**Cost.** A source with a nullable column that has a default needs `--sends-nulls`, and one with long intervals needs `interval.handling.mode=string`.

**Test.** `DebeziumTest`.
