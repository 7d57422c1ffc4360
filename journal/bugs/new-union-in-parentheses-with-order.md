# A union of parenthesised queries took no ORDER BY in FROM or WITH

**Found by** the model tester of the clients.

**How it showed.** `FROM ((SELECT ...) UNION (SELECT ...) ORDER BY 1 LIMIT 1) t` gave 42601.

**Cause.** There Calcite takes a second parenthesis for the start of a join.

**Fix.** Such a query is given a `WITH` that nothing reads, which only a query can have.

**Test.** Lines of `queries.sql` in `PostgresAgreementTest`, seen to fail first. The find passes on real processes.

**Cost.** None.
