# NULLIF changed the type of a date or a timestamp

**Found by** the model testers of SQL beside PostgreSQL and of its open leads.

**How it showed.** Days overdue became an interval, and a timestamp gained an offset.

**Cause.** Both arguments were cast to their common type, which became that of the result.

**Fix.** The change to format 2 had put dates right and refused timestamps. A timestamp is now converted only for the comparison.

**Test.** A line of `queries.sql` in `PostgresAgreementTest`, seen to fail first. `nullif-of-date` passes, and
`nullif-of-timestamp` passes on real processes.

**Cost.** None.
