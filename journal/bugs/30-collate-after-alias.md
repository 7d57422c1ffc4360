# ORDER BY with COLLATE took the output column

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** `SELECT lower(name) AS name ... ORDER BY name COLLATE "C"` sorted by the alias.

**Cause.** COLLATE was dropped before parsing, which left a bare name.

**Fix.** It is parsed as an operator that changes nothing.

**Test.** A line of `queries.sql` in `PostgresAgreementTest`, seen to fail first. `collate-after-alias` passes on real processes.

**Cost.** None.
