# ON CONFLICT on the key did not test the proposed row

**Found by** a model tester of SQL.

**How it showed.** `DO UPDATE` succeeded where PostgreSQL gives 23514 or 23502.

**Cause.** The plan gave only the row that came of the update.

**Fix.** It gives the proposed row too, which is tested first, as under a unique constraint.

**Test.** `ConstraintEdgesTest.aRowThatIsOnlyProposedMustBeValid`.
