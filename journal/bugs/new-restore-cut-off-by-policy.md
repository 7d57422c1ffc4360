# `retain_history` cut off a running RESTORE

**Found by** the model tester of the core, as a sibling of bug 41.

**How it showed.** A `RESTORE TABLE` that began at a retained delta got 72000 after 12 s, and the delta was then gone.

**Cause.** Only queries and changes held the history that they read. `RESTORE`, `REVERT`, `CHECK TABLE` and `EXPLAIN ANALYZE` did not.
A `REVERT` of several tables also checked each one's floor again when its turn came.

**Fix.** Each takes a hold as it begins, and `REVERT` keeps it until its list of skipped keys is closed. The later check goes by what is
still stored, so only `TRUNCATE HISTORY` trips it.

**Test.** `HeldHistoryTest`, whose four statements failed before. The later check has no test of its own. The find passes on real processes.

**Cost.** Expired versions stay stored while such a statement runs.
