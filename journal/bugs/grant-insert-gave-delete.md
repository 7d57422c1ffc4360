# GRANT INSERT also gave DELETE and TRUNCATE

**Seen.** A user who had been granted only `SELECT, INSERT` emptied the table with `TRUNCATE`. The grant had given a warning, which no script reads.

**Cause.** There was one right, `WRITE`, on the argument that a single COPY can insert, replace and delete.

**Fix.** The four rights are apart, and `WRITE` is their sum, so stored grants keep their meaning. The argument about COPY was weaker than it looked: the column
list shows whether it can delete, and without `UPDATE` it can do what PostgreSQL's does and refuse a key that has a row.

The catalog sees only that a write takes a table, not what it does there. Two rules close the gap that this leaves:

- A revoke of any one of the four rolls back that user's open writes on the table.
- A statement that takes no lock has been checked on a state that may be old, so the catalog demands all of `WRITE` for it. Other users take the lock.
  Naming the needed rights in that entry would give them the quicker way too.

**Tests.** `RightsTest.eachKindOfChangeNeedsItsOwnRight`, and the two after it.
