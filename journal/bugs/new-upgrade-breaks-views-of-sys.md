# The upgrade broke stored views over `sys` tables

**Found by** the model tester of the operator's tools.

**How it showed.** `SELECT * FROM sys.deltas` in a view gave 42703, and a view that named a column `kind` silently lost its rows.

**Cause.** Format 2 gave three system tables new columns, and a view is bound against today's.

**Fix.** A view of format 1 sees only the columns that those tables had then.

**Test.** `PlannerTest.aViewDoesNotSeeTheColumnsThatASystemViewHasGainedSince`, seen to fail first. `upgrade-breaks-views-of-sys`
exits 0.

**Cost.** None.
