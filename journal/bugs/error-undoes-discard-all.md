# A later error undid DISCARD ALL

**Found by** a model tester of rights.

**How it showed.** An error in the same pipeline brought back the role and the settings.

**Cause.** The reset was part of the implicit transaction.

**Fix.** `DISCARD ALL` commits at once, and is refused after an uncommitted change, as in PostgreSQL.

**Test.** `ConnectionResetTest.aLaterErrorDoesNotUndoDiscardAll`, seen to fail first.

**Cost.** None.
