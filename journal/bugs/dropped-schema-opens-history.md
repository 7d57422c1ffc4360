# Dropping a schema opened its history

**Found by** a model tester, with a SQL case.

**How it showed.** A user without `USAGE` could read the old deltas of a schema's tables once it was dropped.

**Cause.** The drop forgot the schema's rights, and a name in a missing schema was not checked.

**Fix.** From version 4 on a dropped schema keeps its rights, and a user who lacked `USAGE` cannot get at its tables by creating it again.

**Test.** `WithheldRightsTest.aDroppedSchemasHistoryStillNeedsUsage`, seen to fail first.

**Cost.** The tables of a schema that was dropped before version 4 are read only by their owners, until the schema is created again.
