# `IF NOT EXISTS` skipped a step that an open transaction made needed

**Found by** a model tester of schema changes. `ADD COLUMN IF NOT EXISTS` succeeded while another connection was dropping the column. So did `CREATE INDEX IF NOT EXISTS` and `DROP COLUMN IF EXISTS`.

**Cause.** A step that was skipped looked at no lock.

**Fix.** It gets 55P03, or waits and begins again, if another transaction is defining the relation. A writer of rows does not hold it up.

**Test.** `DefinitionEdgesTest.aStepIsNotSkippedWhileAnotherTransactionMayMakeItNeeded`.

**Cost.** None.
