# `GRANT` reached another table than its transaction had read

**Found by** a model that read the code. After another connection had swapped two names, a transaction read one table and granted the other.
So it was with `REVOKE`, `OWNER TO`, `COMMENT`, `OWNED BY`, `REFERENCES`, `LIKE`, `CREATE VIEW`, `CREATE CONSUMER` and a tag of the transaction's own delta. A tag of an older delta took today's schema of the search path.
A model tester then showed it for `pg_get_serial_sequence`, for definitions on a view that had taken a table's name, and for a table that had taken a view's.

**Cause.** [The check of names](one-name-two-tables.md) covered only changes of rows, columns and indexes.

**Fix.** These get 40001 too. A tag finds its tables as a query at its delta does.

**Test.** `PastNamesTest.norDoesItDefineAnythingOnAnother` and the three after it.

**Cost.** A definition on a table that did not have its name at the transaction's delta searches the events since.
