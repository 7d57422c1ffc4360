# A column in an IN list widened the whole list

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** `id IN (9007199254740992, weight)` compared the id with the constant as doubles.

**Cause.** All candidates were given one common type.

**Fix.** Only the constants share one. Each other candidate is compared by itself.

**Test.** A line of `queries.sql` in `PostgresAgreementTest`, seen to fail first. `in-list-with-column` passes on real processes.

**Cost.** None.
