# A hundred invoices got two numbers between them

A model tester of SQL found it, with `UPDATE ... SET number = (SELECT prefix || nextval('s') FROM offices WHERE ...)`.

A correlated subquery ran once for each distinct row of outer values, or became a join. `LATERAL` did the same, and `nextval('s') IN (SELECT ...)` took a number for each row of the subquery.
Such a subquery now [runs for each row](../volatile-calls.md). One that calls only `random` or `clock_timestamp` no longer becomes a join either, and is slower.

Test: `types/volatile.sql`, which counts the calls beside PostgreSQL.

A model tester of this fix found that it also repeated a call within `LATERAL` that no outer row reaches. That is a join again.
