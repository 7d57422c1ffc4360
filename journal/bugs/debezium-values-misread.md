# `ingest` stored other values than Debezium's source had

**Found by** a model tester of feeds, with PostgreSQL 18 and Debezium 3.7. A BYTEA got the letters of its hex digits, a NULL became the column's default, `1 month` became 730.5 hours, and an untouched large DATE[] became 28 days of 1970.

**Cause.** Each value was taken to be in Debezium's default, exact spelling. The placeholder for a large value was looked for only after its numbers had become dates.

**Fix.** The placeholder is compared as it was sent. Where a record or its schema shows two readings, `ingest` stops and names the setting; `--bytes` and `--sends-nulls` say which holds.

Three losses leave no trace in any record, so only the connector's settings prevent them, and the manual gives those. By default a `TRUNCATE` sends no event. NaN comes as a plain null. So does an untouched large array of some types.

No fix in `ingest` is possible, as a run with PostgreSQL 18 and Debezium 3.7.1's defaults shows. Row 1 had NaN in `d`, and kept its 3,000 elements in `a FLOAT8[]`. Row 2 had NULL in `d`, and its `a` was set to NULL.
Their updates had the same schema, no `before`, and these rows:

```json
{"id":1,"n":2,"d":null,"a":null}
{"id":2,"n":2,"d":null,"a":null}
```

With their two inserts, a `TRUNCATE` and one more insert, the topic had five records. To stop at the first kind of update would be to stop at every NULL. Without schemas, milliseconds under `time.precision.mode=connect` are likewise just the microseconds of a day in early 1970.

**Cost.** A source with a nullable column that has a default needs `--sends-nulls`, and one with long intervals needs `interval.handling.mode=string`.

**Test.** `DebeziumTest`.
