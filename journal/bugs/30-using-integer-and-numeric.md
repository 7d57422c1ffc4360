# USING took its merged column from the wrong side

**Found by** the model tester of SQL's open leads.

**How it showed.** Joining 1 with 1.00 gave `1`.

**Cause.** PostgreSQL takes the side that needs no cast. A computed decimal is plain NUMERIC there, but has digits here, so it
seemed to need one.

**Fix.** `Digits` tells declared digits from computed ones. Always taking the decimal side would have been wrong for a table's
DECIMAL(12,2). The scale can still differ for a computed decimal from a scalar subquery, and for a cast that changes nothing:
`theMergedColumnOfUsingHasTheSameScale` is expected to fail. That cast happened to agree before this fix.

**Test.** A line of `queries.sql` in `PostgresAgreementTest`, seen to fail first. `using-integer-and-numeric` passes on real
processes.

**Cost.** None.
