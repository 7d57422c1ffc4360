# Holding a table let a user lock its children

**Found by** a model tester, with a SQL case.

**How it showed.** `LOCK TABLE` and `FOR UPDATE` took a child that the user could not change.

**Cause.** They left the check to the catalog, which lets a write take children for their foreign keys.

**Fix.** The gateway checks each table that a statement names.

**Test.** `WithheldRightsTest.holdingAParentGivesNoRightToLockItsChild`, seen to fail first.

**Cost.** None.
