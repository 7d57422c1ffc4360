# USING took its merged column from the wrong side

**Found by** the model tester of SQL's open leads.

**How it showed.** Joining 1 with 1.00 gave `1`.

**Cause.** PostgreSQL takes the side that needs no cast. A computed decimal is plain NUMERIC there, but has digits here, so it
seemed to need one.

**Fix.** `Digits` tells declared digits from computed ones. Always taking the decimal side would have been wrong for a table's
DECIMAL(12,2). A cast to declared digits stays in the plan even if it changes nothing, and a scalar subquery has the digits of what it selects.

**Test.** A line of `queries.sql` and `theMergedColumnOfUsingHasTheSameScale` in `PostgresAgreementTest`, seen to fail first. `using-integer-and-numeric` passes on real
processes.

**Cost.** A key that is cast to its own DECIMAL type is no longer looked up.
