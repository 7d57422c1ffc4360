# `\s` missed the vertical tab

**Found by** the model tester of SQL's open leads.

**How it showed.** `chr(11) ~ '\s'` was false.

**Cause.** RE2's class lacks it.

**Fix.** The change to format 2 had already rewritten it as `[:space:]`.

**Test.** A line of `queries.sql` in `PostgresAgreementTest`, not seen to fail for this. `regex-vertical-tab` passes on real
processes.

**Cost.** None.
