# A bound with a leading zero was taken for text

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** `'0042' ~ '[0-9]{04}'` was false.

**Cause.** RE2 takes any odd bound for plain text.

**Fix.** Leading zeros are taken out, and a malformed bound is refused with 2201B, as in PostgreSQL.

**Test.** A line of `queries.sql` in `PostgresAgreementTest`, seen to fail first. `regex-bound-with-zero` passes on real
processes.

**Cost.** None.
