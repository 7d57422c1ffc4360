# Checking a load before anyone sees it

**The problem.** A buyer's trial loaded a valid file whose charges were in cents. One psql transaction could query its own `COPY`, but a
parallel write could not be read by any connection. `load` also took one table at a time, and named only the first bad row.

## Reading a shared write

| Option | Why not, or why |
| --- | --- |
| A staging table | It writes every row twice, and takes deltas |
| Long-lived branches | They break the rule of one open write for a table |
| Read the closed streams as they stand | Partial rows are not yet merged, and `ON DELETE` has not run. The check would pass other rows than those that are saved |
| Freeze by itself at the first query, and thaw at the next change | A thaw needs a new derived stream, and has to take back the actions' locks and checks. A query that ends a write's statements would also surprise |
| **`prepare_write()`** | It runs the first steps of `COMMIT` early, and `COMMIT` then skips them. So there is still one definition of the final rows, and queries read it through `OverlaidTable` |

`COMMIT` already failed if anything was staged after the freeze, so no unchecked row can be saved. A connection that resumes the write derives its rows anew,
so `load` checks and commits as one piece of work, which starts again on each new connection.

Each check is described first, which finds a typo before any row is sent, and then runs in a cursor, which takes nothing but a query.

## A hundred bad rows

Repeating the gateway's rules in the loader would have missed `CHECK` constraints. So after a refusal the tidied rows go to the same write as further parts, in blocks of 4 MB, and the gateway judges them.
A gateway reports a value that it cannot read ahead of an earlier row that breaks a constraint, so the rows before each refused line are sent again.

## Figures

Ten million rows, 523 MB of CSV, one node of each engine. One run each, with a load average of over 100 on 28 cores, so read them only as rough ratios.

| Load | Seconds |
| --- | --: |
| Plain | 5.6 |
| `--check`, with a filter and a count over the table | 10.8 |
| `--dry-run` | 2.9 |
| Refused for its last three lines | Stopped at 35 |

The last is the weak one. The file is read plain, then cell by cell, and then cell by cell once more for the list, each of the last two by one thread.
Listing during the second pass would spare the third.
