# A foreign key did not compare as its parent's type

**Found by** a model tester of SQL.

**How it showed.** A `TEXT` value with trailing blanks did not find its `CHAR(5)` parent.

**Cause.** The two were compared as by `=` in a query.

**Fix.** Trailing blanks count unless the parent's type is `CHAR`.

**Test.** `FinalRowsTest.aForeignKeyComparesAsItsParentsTypeDoes`.

**Cost.** None.
