# `ntile` gave up after a NULL argument

**Found by** the model tester of SQL's open leads.

**How it showed.** A partition whose first argument was NULL got only NULLs.

**Cause.** Only the first row was looked at.

**Fix.** The tiles begin at the first row that has an argument.

**Test.** A line of `queries.sql` in `PostgresAgreementTest`, seen to fail first. `ntile-after-null` passes on real processes.

**Cost.** None.
