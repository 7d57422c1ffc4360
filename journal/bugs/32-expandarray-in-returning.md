# A function with several rows broke the planner in RETURNING

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** `RETURNING information_schema._pg_expandarray(...)` stopped the gateway.

**Cause.** RETURNING dropped the node that makes the rows.

**Fix.** The change to format 2 had already refused it with 0A000.

**Test.** A line of `mistakes.sql` in `PostgresAgreementTest`, not seen to fail. `expandarray-in-returning` passes on real
processes.

**Cost.** None.
