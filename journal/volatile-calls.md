# How often a volatile call runs

Five bugs had one root: the planner copies, shares and moves expressions as if each always gave the same value. It held back only a call that it could see in the expression at hand, and a subquery's plan hid its calls.

| Option | Why not |
| --- | --- |
| Refuse `nextval` and `random` in such places | The manual promises them |
| A flag on subqueries, which each rewrite and the executor's cache test | Each new rewrite must remember it |
| Keep the rows of every volatile `WITH` query | `LIMIT` could no longer end an endless recursion, or a scan of a large table |

`Volatility` has the four things that were chosen:

- A correlated subquery with a volatile call gets one more argument, a volatile call that is new for each row. Every existing test for such calls then sees it, and no cached answer fits.
- An operand that is needed twice becomes the argument of a subquery over one row.
- `Plan.Once` keeps rows that may be read again.
- A `WITH` query that is read only once is just fenced against conditions, and still streams.

Statements without volatile calls are planned as before. The cost to the others was not measured.

`DrawAgreementTest` counts the calls beside PostgreSQL. It leaves out three places where the count follows from the plan: the order of a `WHERE`'s conditions, the rows of a join's side that have no partner, and the call that PostgreSQL wastes after a set-returning function's last row.
