# REVOKE missed a table that was renamed and then dropped

**Found by** a model tester, with a SQL case.

**How it showed.** The table's old deltas stayed readable under the revoked name.

**Cause.** Only the names under which tables were dropped were searched.

**Fix.** Former names count too.

**Test.** `WithheldRightsTest.aRevokeReachesADroppedTableByAFormerName`, seen to fail first.

**Cost.** None.
