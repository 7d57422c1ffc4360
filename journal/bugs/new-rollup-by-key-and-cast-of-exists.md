# Two valid queries were refused

**Found by** a model that was fixing other bugs of SQL.

**How it showed.** `GROUP BY id, ROLLUP (b)` gave 42803 for a column that the primary key determines. `EXISTS (...)::int` gave
42601.

**Cause.** The key counted only where there was one grouping set. To Calcite, EXISTS is a prefix operator that binds less tightly
than the cast.

**Fix.** The key counts if every set has it, as in PostgreSQL. EXISTS is written in parentheses.

**Test.** Lines of `queries.sql` in `PostgresAgreementTest`, seen to fail first.

**Cost.** None.
