# A rebuilt temporary table was dropped by another table's ON COMMIT DROP

**Found by** a model tester of transactions.

**How it showed.** `ADD PRIMARY KEY` succeeded, and the table was gone.

**Cause.** A table that never commits leaves its id to the next, and a rebuild did not record the action of its new table.

**Fix.** Each new table, rebuilt ones too, records its action under its id.

**Test.** `TemporaryTablesTest.aRebuilt...`, seen to fail first.

**Cost.** None.
