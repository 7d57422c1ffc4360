# Random queries that have one right answer

## The problem

The planner's own random test uses small integers in memory. Nothing compared real engines, cold
files or awkward values with PostgreSQL. The trouble with random SQL is that many queries have several
right answers, and a comparison that forgives those soon forgives real faults.

## What was chosen

The generator avoids each freedom, so that the comparison can be exact.

| Freedom | How it is avoided |
| --- | --- |
| Whether a row reaches an expression that fails | Forms that can fail stand only in a last select list or a change, and have no literal operands |
| Which of 1.0 and 1.00, or 0 and -0, a group shows | Such values are rounded to one form before they are shown; joins, partitions and `count(DISTINCT)` take them as they are |
| Ties under LIMIT and in windows | The order goes on through every column, or every key |
| The order in which doubles are added | Sums are of quarters, infinities and NaN |

Two errors agree only if both are about data (classes 21 to 23). A syntax or type error on both
sides counts as a difference, because it would be the generator's mistake and would test nothing.

## What it found

| After about | Difference |
| --- | --- |
| 2,000 queries | `substring` of BYTEA was missing. `NULLIF` of VARCHAR was VARCHAR and not TEXT |
| 10,000 | `date_part` of seconds and epochs was rounded once, where PostgreSQL rounds twice |

Reading the rule for `NULLIF` showed that `CASE` had a like fault: PostgreSQL lets its ELSE decide
between TEXT and VARCHAR. No difference was between engines, or came from an old or a cold delta.

Asking every query of all four engines gave 26 queries a second on a busy machine, too slow for a
long run. Each query now goes to one engine in turn, which about doubled that.

## Long runs

Seeds 1000 to 1129 (65,000 queries) gave no difference. On a later build, 28 rounds from seed 1130
(14,000 queries) gave none either, and then a memory node with a heap of 188 MB ran out of it.
Seeds 1158 to 1161, side by side on a fresh cluster (`-Dseed=1158 -Dendtoend.memoryMb=500`), stopped
both memory nodes the same way. The other nodes' live heaps were 30 MB, so it is a burst and not a
leak. Both times, one of the first queries to fail was seed 1160's grouped join of its large table
with itself on a key of three columns. [node-memory.md](node-memory.md#one-budget-for-a-nodes-scans) has the cause.

With the nodes' scans under one budget, 200 rounds from seed 2000 were begun, 12 at once (`-DatOnce=12`), on a machine of 32 cores
under a load of 250 to 490. We stopped the run after 15 minutes and 58 whole rounds (29,000 queries), since it could not end in the
time we had. No node stopped, and no answer had wrong rows among the 50 differences that were shown, but 67 statements counted as different.
All 50 were the read right after a change to a new table, failing with 55000. The nodes' logs said that those tables' copies were not yet
open, for up to 151 s: twelve rounds make their tables at the same moment, and opening a copy syncs a folder on a thread that gives way to
all others. The run of 100,000 is still owed, and needs a machine that is not overloaded.

Later, under a load of 40 to 190, seeds 1158 to 1161 with the small heaps, and seeds 3000 to 3017 (9,000 queries), gave no difference.
Nor did 24 whole rounds from seed 3018, in a run that we again stopped for lack of time.

## What a run of 87,000 left over

| What was seen | Cause | Cure |
| --- | --- | --- |
| 42803 in seeds 913602 and 913607 | [A key lost in a larger AND](sql-that-differed.md#keys-of-groups) | Fixed. The generator puts a cast after a first operand, where PostgreSQL does not see a key either |
| 53200 in seeds 913402, 914706 and 915505 | A running `string_agg` over the large table, whose result is quadratic in its rows, under a limit of 71 MB. Each sort and window held its rows until the next had copied them | They now let go of each batch as they hand it on, and a sort no longer copies a column to use it as a key. The first two seeds then passed |
| Seed 914204 never ended | PostgreSQL was still busy after 3.5 minutes of CPU with a `min` over a shrinking frame, which it adds up afresh for each row. We had answered | PostgreSQL gets 20 s, and a statement that it gives up counts among the refused, which must stay under 1% |

We had guessed at a leak of budget or a bad join order. It was neither. Seed 915505 adds DISTINCT, which holds the texts
in its table and again while it sorts its groups, and still gets 53200. No limit fits a quadratic result for every seed, so the
generator now gives `string_agg` an unbounded frame only over one small table.

These were found with the four engines and both gateways in one process, without cold files, which plays a round in about 20 s on four cores.

## When PostgreSQL is the one that is wrong

Seeds 2200095 and 200396641 gave rows in another order than PostgreSQL 15's. Both sort by a key of a `CUBE` that `WHERE` has fixed. It takes such a
key for a constant and leaves it out of the sort, though the cube also makes it NULL:

```sql
SELECT a, b FROM t WHERE b = 5 GROUP BY CUBE (a, b) ORDER BY a DESC, b;   -- 15.18: (NULL, NULL) before (NULL, 5)
```

PostgreSQL 18.6 gives our order, and so does 15 if the key is selected as `coalesce(b, NULL)`. The generator now does that in grouping sets under a
condition. Excusing such queries would have left their order unchecked, and requiring version 18 would shut out machines that have an older one.
