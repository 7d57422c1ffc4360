# A value in the wrong grouping set

**Seen.** With `GROUPING SETS ((kg), (kg::numeric))`, the column `kg * 1.5` was filled in the row of the first set. PostgreSQL fills it in the second.

**Cause.** PostgreSQL compares an expression with the keys after it has added its casts, and a cast that it added equals one that was written. Our
implied casts differ from written ones by a flag and by their digits, and we add some that it does not, as between INTEGER and BIGINT in a sum.

**Fix.** Expressions are compared by `KeyShape`: the tree that PostgreSQL would have. Matching only the one cast of the example would have left its siblings, which
are DOUBLE PRECISION, VARCHAR beside TEXT, DATE beside TIMESTAMP, and a written cast inside an expression whose key implies it.

**Tests.** The table `weighed` in `agreement.sql`.
