# A change of type broke pg_indexes for everyone

**Found by** a model tester of schema change. With an index `WHERE status = 1`, `ALTER status TYPE TEXT` committed, and then every read of `pg_indexes` got 42883.

**Cause.** The change bound only constraints again. Since an earlier fix, the catalogs bind a condition in order to print its times with their offsets.

**Fix.** The change binds the conditions of indexes too, and is refused as in PostgreSQL.

**Test.** `TypesOfExpressionsTest.aColumnCannotGetATypeThatAnIndexsConditionCannotRead`.
