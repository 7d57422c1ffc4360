# An undone statement still failed the `COMMIT`

**Found by** a model tester's record of requests.

**How it showed.** After `ROLLBACK TO` had undone the delete of a parent, `COMMIT` asked for the child table, and got 55P03.

**Cause.** A savepoint kept the modes of the deferred checks, but not their values.

**Fix.** It notes how many values each check has, and going back forgets the rest.

**Test.** `FinalRowsTest.anUndoneStatementLeavesNothingToCheck`.

**Cost.** None.
