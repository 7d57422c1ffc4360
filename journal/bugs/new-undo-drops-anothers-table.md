# A failed query took back a table that another had been told exists

**Found by** the model tester of the clients.

**How it showed.** `CREATE TABLE IF NOT EXISTS t` was acknowledged, and then `t` gave 42P01.

**Cause.** Another query had made `t` early for its `INSERT`, failed, and purged it. A skipped definition leaves no event that
would have kept it.

**Fix.** Such a query's table is now seen by nobody until it commits (bug 7). The race remains only for the few statements that
make definitions take effect early.

**Test.** `DefinitionsTest.rowsAreNeverSavedIntoATable...` and `aScriptThatFailsInItsRowsLeavesNoTrace`, seen to fail first. In the find, the first query now gets 40001
where its script expects 23505; with that allowed, it passes on real processes.

**Cost.** None.
