# Which number `currval` gives a row

The executor computes an expression for a batch of rows at once, so `currval` gave the last number of the batch. Three patches each moved some calls into one projection, and computed that a row at a time. Subqueries, views, `RETURNING`, checks, upserts and added columns lay outside it, and stayed wrong.

| Option | Why not |
| --- | --- |
| Move more calls into one projection | The writer, `RETURNING` and a fenced subquery cannot be moved |
| Refuse any statement that may draw and read for several rows | It refuses what PostgreSQL answers, and a parent's `currval` beside a serial key |
| Always draw a row at a time | A log entry for each row, where a batch takes one |

Chosen: PostgreSQL pulls one row through the whole plan, so do just that where it can be seen. As a statement starts, `SequenceTurns` lists its calls, with those of the target's defaults and checks, and finds the sequence of each. If two different functions may use one sequence, each operator with such a call takes and gives single rows, and so does the writer. `lastval`, and a name that depends on the row, may be any sequence. A cursor always takes turns, since other statements run between its rows, and so does a portal whose first Execute has a row limit. `COPY` takes turns where a check shares a number.

A join, a window or a kept `WITH` query reads its input ahead, and how far depends on the plan, in PostgreSQL too. A call below one gets 0A000 at its second row if the other call is outside it, unless a sort or an aggregate lies between them.

The same list fixes what a literal name means, so a cursor keeps its sequence across `SET search_path` and a rename. A prepared statement follows the path at each run, as PostgreSQL's does. A portal looks its names up at Execute, so one that another statement overtakes notes them first, and is refused if they change (`BoundNames`). Noting them at every Bind would cost each point read.

`lag`, `lead`, `first_value`, `last_value` and `nth_value` compute a volatile argument for each row that asks. They are planned as that argument over the function of each column in it, right above the window: in the select list it drew in the order of the final sort, and only where a `CASE` or a `LIMIT` let it.

`CurrentNumberAgreementTest` compares about 70 statements with PostgreSQL, with either function. The cost to other statements is one more walk of each new plan, and was not measured.
