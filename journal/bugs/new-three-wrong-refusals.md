# Three statements that PostgreSQL takes got the wrong error

**Found by** a model tester of SQL, as leads.

**How it showed.** `a JOIN b JOIN c ON ... ON ...` got 42601, `AT TIME ZONE INTERVAL '2 hours'` 42883, and `n int DEFAULT 1.5` 22P02. The manual promises
0A000 for what is missing, and constant defaults.

**Cause.** The first two were not refused by name. A default was read as the text of an integer, and not assigned as a number is in an `INSERT`.

**Fix.** The first two get 0A000, and are listed in the manual. The default is rounded, as in PostgreSQL.

**Test.** Lines of `unsupported.sql` in `PostgresAgreementTest`, and of `agreement.sql` in `AgreementTest`, seen to fail first. All three were rerun with psql on real processes.

**Cost.** None.
