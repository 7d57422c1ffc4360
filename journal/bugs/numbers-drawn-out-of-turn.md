# `nextval` was drawn out of turn in a window, and for no row in a subquery

**Found by** a model tester of SQL, beside PostgreSQL. `lag(nextval('s')) OVER (ORDER BY n)` numbered rows in the scan's order, and `CASE WHEN false THEN (SELECT nextval('s')) END` over a table used up a number.

**Cause.** A window computes its arguments before it sorts. Subqueries with one value are computed ahead, for the threads that may need them.

**Fix.** The rows are sorted first if a window's argument draws. An operator with a subquery that draws stays on the query's thread, where it runs only when a row needs it (`Externals`).

**Test.** `VolatileCallsTest.aWindowFunctionsArgumentIsDrawnInTheWindowsOrder` and `aSubqueryInABranchThatNoRowTakesDrawsNothing`.

**Cost.** Such a window sorts twice, and such an operator uses one core.
