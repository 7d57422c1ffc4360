# `string_agg(DISTINCT ...)` was not sorted

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** The values came in the order of arrival.

**Cause.** Repeats were dropped by hashing, where PostgreSQL sorts.

**Fix.** The change to format 2 had already made it sort.

**Test.** A line of `queries.sql` in `PostgresAgreementTest`, not seen to fail. `distinct-string-agg` passes on real processes.

**Cost.** None.
