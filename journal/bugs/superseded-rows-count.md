# Actions and checks followed rows that their statement had replaced

**Found by** model testers of transactions and of SQL.

**How it showed.** `ON UPDATE CASCADE` moved children to another parent, a valid `UPSERT` got 23505, and a row that took a deleted row's value
inherited its children.

**Cause.** Each change was compared with the row before the statement, whether or not it was the last. To make up for that, `ON DELETE` skipped any
value that the parent still had.

**Fix.** A `COPY` or `UPSERT` notes the keys that lose a value, and works out its departures from their final rows (`DepartedRows`). A seeming
duplicate is checked again among the final rows.

**Test.** `FinalRowsTest`.

**Cost.** Such a statement reads the write's changes to the table once more.
