# Two calls of one sequence drew a column at a time

**How it showed.** `SELECT nextval('s'), nextval('s')` over three rows gave 1 and 4 to the first, where PostgreSQL gives 1 and 2.

**Cause.** Rows [took turns](../sequence-turns.md) only between different functions.

**Fix.** They do so for any two calls that draw on one sequence at one stage of a plan. A call in a window's aggregate runs ahead of the select list, so that pair is refused.
Comparing with PostgreSQL showed two more rules under `ORDER BY`. A volatile key stands for all that is written like it. And a subquery draws before the sort, unless the order is that of a primary key, for which PostgreSQL needs no sort.

**Left.** Across a join the order is a plan's, in PostgreSQL too. `ON CONFLICT DO UPDATE` draws for a batch after the defaults; refusing that would refuse a common upsert of version numbers.

**Test.** `DrawOrderAgreementTest`.

**Cost.** A log entry for each such call and row, unless the sequence has a `CACHE`.
