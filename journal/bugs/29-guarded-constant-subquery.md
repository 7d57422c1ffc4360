# A subquery that no row reached failed the query

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** `WHERE (SELECT count(*) FROM p) = 0 OR amount > (SELECT 1000 / count(*) FROM p)` gave 22012.

**Cause.** The gateway runs such a subquery before the scan, to send its value along.

**Fix.** If it fails, its error is sent in place of the value (`Expr.Raise`), for the rows that reach it. A comparison with such a
value stays in its place among the conditions. Conditions that read no column are tested first, before each input of a join.

**Not taken.** Treating OR and AND as branches would have moved their filters to the gateway, and left the same error in a select
list.

**Test.** The last part of `queries.sql` in `PostgresAgreementTest`, seen to fail first. `guarded-constant-subquery` passes on
real processes.

**Cost.** A new expression in query programs.
