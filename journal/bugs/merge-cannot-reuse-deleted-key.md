# A MERGE that deleted a key and inserted it again got 23505

**Found by** a model tester of SQL.

**How it showed.** PostgreSQL accepts it if the delete comes first.

**Cause.** An inserted key was looked for among the rows from before the statement.

**Fix.** A `MERGE` with both actions treats its keys as an `UPDATE` of keys does (`KeyMoves`): they must be unique at its end.

**Test.** `ConstraintEdgesTest.aMergeMayInsertAKeyThatItDeletes`.

**Cost.** Such a statement looks its new keys up batch by batch, and not in bulk beside the writing.
