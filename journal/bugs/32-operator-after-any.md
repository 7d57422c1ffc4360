# An operator after ANY (...) broke the planner

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** `g = ANY (ARRAY[1, 3])::int` stopped the gateway. After the change to format 2 it gave XX000.

**Cause.** Calcite applies the operator to the parentheses, and the binder cast that node to a list.

**Fix.** It is refused with 0A000 and the way out, as after IN.

**Test.** Two lines of `unsupported.sql` in `PostgresAgreementTest`, seen to fail first. `operator-after-any` passes on real
processes.

**Cost.** None.
