# Another role's temporary table failed a commit

**Found by** a model tester, with a SQL case.

**How it showed.** After `SET ROLE`, `ON COMMIT DELETE ROWS` and `DISCARD TEMP` got 42501.

**Cause.** Both ran with the present role's rights.

**Fix.** Neither needs a right. From version 4 on, the catalog asks for none to take or drop a temporary thing.

**Test.** `ConnectionResetTest.onCommitEmptiesTablesUnderAnyRole`, seen to fail first.

**Cost.** Any role of a connection may also drop that connection's temporary views and sequences by name.
