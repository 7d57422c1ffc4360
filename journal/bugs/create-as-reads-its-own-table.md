# CREATE TABLE AS read its own empty table

**Found by** a model tester of schema change. `CREATE TEMP TABLE rate AS SELECT * FROM rate` made an empty table, and so did a copy into an earlier schema of the path. A job that wrote the copy back would empty the original.

**Cause.** The statement creates its table and then plans an `INSERT` from the query's text, where the new table hid its namesake.

**Fix.** That name keeps the meaning that it had when the query was first planned. A second tester found that this left out sequences, and they count now too.

**Test.** `MigrationStepsTest.aNewTableIsFilledFromTheNamesakeThatItWillHide`.
