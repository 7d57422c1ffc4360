# REVERT was refused for a table that was renamed or purged

**Found by** a model tester of schema change. A `REVERT DELTA` that waited behind a rename got 40001. One whose delta had purged a staging table got 42P01.

**Cause.** It took its table by the name from before the wait. And it looked for the tables that the delta had dropped among those that the catalog still has.

**Fix.** It goes by the table's id, and asks the delta's events about a name that no table has.

**Tests.** `QueuedStatementsTest.aRevertFollowsItsTableToAnotherName` and `MigrationStepsTest.aDeltaThatPurgedItsStagingTableIsReverted`.
