# A correlated subquery failed for rows that never reached it

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** `CASE WHEN kind = 'freight' THEN (SELECT max(charge / kg) ...) END` gave 22012 for a fee.

**Cause.** The subquery becomes a join, which computes every group and the key of every outer row.

**Fix.** The change to format 2 had covered an aggregate's arguments and the conditions on a single table. The same now holds for
EXISTS, and for the outer key. For anything else that may fail, such as the inner key or a join inside, the groups are tried once,
and if that fails the subquery runs row by row. Under ORDER BY and LIMIT, its value is computed only for the rows that are kept.

**Test.** The last part of `queries.sql`, of which six such cases were seen to fail first, and
`PlannerTest.aCorrelatedExistsRaisesNoErrorForARowThatDoesNotReachIt`, which was not seen to fail. `guarded-correlated-subquery`
passes on real processes.

**Cost.** A correlated aggregate whose key or inner joins call functions is computed twice.
