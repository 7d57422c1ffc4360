# OPERATOR(...) had the rank of its symbol

**Found by** the model tester of SQL's open leads.

**How it showed.** `2 OPERATOR(pg_catalog.*) 3 + 4` gave 10 for 14.

**Cause.** It was rewritten as the bare symbol.

**Fix.** It is parsed with the rank of any other operator. Before a single operand it is refused with 0A000.

**Test.** A line of `queries.sql` in `PostgresAgreementTest`, seen to fail first. `operator-precedence` passes on real processes.

**Cost.** None.
