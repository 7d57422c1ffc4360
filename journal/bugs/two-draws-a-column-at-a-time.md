# Two calls of one sequence drew a column at a time

**How it showed.** `SELECT nextval('s'), nextval('s')` over three rows gave 1 and 4 to the first, where PostgreSQL gives 1 and 2.

**Cause.** Rows [took turns](../sequence-turns.md) only between different functions.

**Fix.** They do so for any two calls that draw on one sequence at one stage of a plan. A call in a window's aggregate runs ahead of the select list, so that pair is refused.
Comparing with PostgreSQL showed two more rules under `ORDER BY`. A volatile key stands for all that is written like it. And a subquery draws before the sort, unless the order is that of a primary key, for which PostgreSQL needs no sort.

**Left.** Across a join the order is a plan's, in PostgreSQL too. `ON CONFLICT DO UPDATE` draws for a batch after the defaults; refusing that would refuse a common upsert of version numbers.

**Test.** `DrawOrderAgreementTest`.

**Cost.** A log entry for each such call and row, unless the sequence has a `CACHE`.

## Its siblings in an INSERT

| Statement | What was wrong | Fix |
| --- | --- | --- |
| One row of `VALUES` with a `nextval` or `setval` | Its own calls came first, in the order of the list. PostgreSQL follows the table's columns | `SharedNumbers` moves the defaults among the values. Such a key no longer counts as generated, so a shared write refuses it |
| Two defaults of one sequence | A column at a time, the key first | `SharedDefaults` draws for all the rows at once and deals the numbers out. Taking turns would have cost a load two log entries a row |
| `ON CONFLICT (key) DO UPDATE` | Its join read all proposed rows first | In a run that takes turns, a left join on a table's key goes a row at a time. That also lifts the refusal of `currval` there |
| `ON CONFLICT (unique) DO UPDATE` | The calls in its `SET` were not listed, so `currval` gave the last row's number | They are listed |

The last two cost a lookup for each row, and a log entry for each call unless the sequence has a `CACHE`. Refusing was the other option, but a version column with `nextval` in both places is a common design.
At a load average of 190 on 32 cores, one run each, 20,000 such rows took 54 s, or 16 s with `CACHE 1000`. With `SET v = excluded.v`, which draws once, they took 0.3 s.
Not tried: looking up a batch's keys first, and then drawing for all its rows and dealing. That should be as quick wherever neither the key nor the `WHERE` depends on a number.
