# GROUP BY an AND or an OR gave a false 42803

**Found by** the generated comparison with PostgreSQL.

**How it showed.** A select list that repeated such a key inside a longer run of the same operator was refused.

**Cause.** Runs of AND and OR were flattened before they were matched with the keys.

**Fix.** The change to format 2 had already made them match as in PostgreSQL.

**Test.** Seven lines of `queries.sql` in `PostgresAgreementTest`, not seen to fail. A throw-away generator gave 3,079 such
queries that PostgreSQL takes, with AND, OR, NOT, BETWEEN, IN and rows in keys, select lists and HAVING. All agreed.

**Cost.** None.
