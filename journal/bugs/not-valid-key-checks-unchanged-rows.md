# A `NOT VALID` foreign key refused a row that kept its value

**Found by** a model tester of SQL.

**How it showed.** `MERGE`, `ON CONFLICT` and `UPSERT` could not change another column of a tolerated orphan.

**Cause.** Only `UPDATE` said which columns it assigns. Any other statement had all its values checked.

**Fix.** For such a key, each row is compared with the one that it replaces, and only the write's own rows can fail the check.

**Test.** `FinalRowsTest.anOrphanThatAKeyToleratesMayBeChangedInOtherColumnsByAnyStatement`.

**Cost.** A lookup for each changed row, until the key is validated.
