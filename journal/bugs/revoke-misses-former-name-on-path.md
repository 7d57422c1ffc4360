# `REVOKE` missed a dropped table's former name

**Found by** a model tester of schema changes. It got 42P01 if the table's schema was second on the path.

**Cause.** The search of the path knew only the names under which tables were dropped.

**Fix.** Failing those, it looks for their earlier names.

**Test.** `DefinitionEdgesTest.aRevokeFindsADroppedTablesFormerNameAlongThePath`.

**Cost.** None.
