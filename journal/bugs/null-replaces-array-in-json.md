# Debezium's NULL replaced a large array in a JSON column, or under `USING INDEX`

**Cause.** A NULL was doubted only if the column's type or the schema said array, and only in an update with no old row. Under `REPLICA IDENTITY USING INDEX` the old row has just the index's columns.

**Fix.** `NullArrays` stops at such a NULL if the row has an array.

**Test.** `DebeziumTest.aNullWithNoOldValueIsDoubtedWhereItsSourceMayBeAnArray`, `FeedsTest.norDoesItWhereOnlyTheRowShowsThat`.
