# `DROP INDEX` dropped the index of a later schema

**Found by** a model tester of schema changes. The first index of that name on the path was a primary key's.

**Cause.** The search did not count the indexes of keys.

**Fix.** It counts them, as `ALTER INDEX` does.

**Test.** `DefinitionEdgesTest.aKeysIndexHidesAnIndexFurtherAlongThePath`.

**Cost.** None.
