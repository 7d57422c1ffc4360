# A view's `'t'::regclass` followed the name, and not the table

**Found by** a model tester of schema changes. After a rename, it meant the next table of that name.

**Cause.** The view kept only the name's schema.

**Fix.** From version 4, a new view counts that table among its own, and the string is given the table's present name. Materialized views and the names of indexes still go by name.

**Test.** `ViewTextTest.aStringKeepsItsTableAcrossARebuildAndARename`.

**Cost.** As in PostgreSQL, dropping the table needs `CASCADE`.
