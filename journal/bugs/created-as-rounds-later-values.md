# A table made from a query rounded what was later written to it

A model tester of SQL found it. After `CREATE TABLE t AS SELECT 0.0 AS rate`, an update to 0.0425 stored 0.0.

The planner works out the digits of a sum or a literal so as to compute in longs, and the new column was declared with them. A column now keeps a limit only if a table or a cast declared it (`Digits`), as in PostgreSQL.
That holds for lengths, digits of seconds and arrays too. A bare NUMERIC is slower to sum than one of at most 18 digits, so a query that wants one must cast.

Test: `types/derived.sql`.

A model tester of this fix found that a NULL in a `CASE` or a `UNION` still counted as declared. No constant does now.
