# A view and an index that were made at the same moment shared a name

**Found by** a model tester of [the fix for keys' names](key-name-taken-before-its-entry.md).

**How it showed.** Both committed, and `pg_class` had the name twice.

**Cause.** The catalog compares a new view's name only with those of tables and views, and the gateway's second look was only for primary keys.

**Fix.** That look counts every kind of relation.

**Test.** `KeyNamesTest.norIsAnyOtherName`.

**Cost.** None.
