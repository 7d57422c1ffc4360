# `table_origin()` ignored its transaction's definitions

**Found by** a model tester of schema changes. It got 42P01 for a table that the transaction had made.

**Cause.** It looked the name up in the committed state, where it could also mean another table.

**Fix.** It sees the transaction's names. A new table has no origin until it commits, and gets 25001.

**Test.** `DefinitionEdgesTest.anOriginIsOfTheTableThatTheTransactionMeans`.

**Cost.** None.
