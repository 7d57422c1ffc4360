# A cursor WITH HOLD outlived a REVOKE

**Found by** a model tester of rights.

**How it showed.** It gave all its rows after the right was gone.

**Cause.** Its saved rows were served with no check.

**Fix.** Each batch checks the rights of its query. A table that is purged, or a view that is dropped, has none left to check.

**Test.** `WithheldRightsTest.aHeldCursorEndsWithItsRight`, seen to fail first.

**Cost.** A held cursor keeps one state of the catalog in memory.
