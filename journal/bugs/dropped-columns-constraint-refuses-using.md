# A dropped column's constraints refused a change of type

**Found by** a model tester of SQL. `ALTER TABLE t DROP b, ALTER a TYPE INT USING a + b` got 23514 or 23505 from a constraint that goes with `b`. PostgreSQL accepts it.

**Cause.** A column that a `USING` reads is dropped after the rebuild. So were its key, constraints and views, which the new values had to meet.

**Fix.** Those go first, and only the column waits.

**Test.** `ConversionsTest.whatGoesWithADroppedColumnDoesNotHoldUpAUsingThatReadsIt`.
