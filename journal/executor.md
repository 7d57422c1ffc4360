# The executor

## Equal answers from unlike engines

Engines may cut batches anywhere, return an unordered scan in any order, and use or ignore bounds. A
query must still give the same rows on each, LIMIT included.

The choice was between adding tie-breakers in the planner and making every operator's output order a
function of the data. We took the second, because it is one rule that each operator can keep by itself:
streams ask for key order, groups are sorted when finished, sorts end in the key, and a join picks the
side to hold by counting rows rather than by which answers first. It costs a sort of the groups and an
ordered scan where an unordered one might be faster. Neither cost was measured against the alternative.

Two things follow that are easy to miss. An outer join must give an unmatched row in its place, since
giving such rows at the end of each batch would show the batch size. And conditions that became bounds
must be tested first, or `1/x > 0 AND y = 5` fails only on engines that do not skip blocks. The tests run
plans on a fake cluster that takes all these freedoms at random, and that resumes scans midway.

## Errors in their row's place

The first version raised an error as soon as a batch held a bad row. Under a LIMIT, a filter then failed
on a row past the limit on one engine only. Reading the operators for the same cause found more: of two
bad rows, the one reported depended on which column a batch evaluated first, and in an unordered scan on
the engine's own order; a join's residual condition and sort keys had both faults; and a batch could be
refused as too large on one engine and not on another.

Cutting every stream at fixed row counts would have made the outcome equal, but still arbitrary: a LIMIT
would fail for a row that it does not return. Carrying an error mark beside each value would have touched
every kernel. We chose to leave the kernels alone and try a failed batch again in halves, which costs
nothing until a row fails and then at most three evaluations of that batch. A node sends the error inside a
page, with its row's key, so the merge of shards can raise it in its place. An unordered scan that fails
is run again for that shard in key order, rather than finished with one exception for each bad row.

## Decimals

BigDecimal for each row would not meet 25 ns a row. A result whose scale is fixed gets a DECIMAL type
too wide to overflow, so sums and products of up to 18 digits are unchecked loops over longs. Wider
values take a path in checked longs, with BigDecimal only for a value that does not fit.

A wrong guess: that comparisons needed no special case. `charge > '5000'` makes the constant a NUMERIC,
so every row was widened. Bringing the constant to the column's scale took that filter from 64 to 16 ns a row.

## The group table

Each key value becomes two longs; strings of up to 15 bytes are their own words. Figures are nanoseconds
of one thread's CPU time a row, over 7.5 million rows of the benchmark's shipments held in memory, with
the gateway's merge included. The 32-core machine was shared and its load was 25 to 70, so they only rank.

| Query | One loop that hashes and probes | Separate loops without branches |
| --- | --- | --- |
| GROUP BY origin, status (4,800 groups) | 60 | 46 to 50 |
| GROUP BY customer (445,000 groups) | 586 | 570 to 604 |
| GROUP BY extract(year ...) | 266 | 135 |

The separate loops were meant to overlap the cache misses of the large table, and did nothing for it.
There a shard's rows barely shrink, the node flushes at 16 MB, and the gateway merges nearly everything
again on one thread. The last row gained from reading a small NUMERIC as a long, a change made at the
same time. Making comparisons free of branches changed nothing measurable while the widening above hid
it, and was not measured alone afterwards.

One fused loop written for exactly two key columns was no faster (49 to 50 against 42 to 48, run side
by side), so it was dropped. [Reports and joins](reports.md) goes on from here.

## Functions against PostgreSQL

We ran 32,463 calls and casts over awkward values on PostgreSQL 15 and here. The first comparison found
four faults: `to_char` read `Day` as `D`, NULLIF widened integers, `date_trunc` gave a wrong SQLSTATE, and
VARCHAR with TEXT gave the wrong type. 654 cases still differ. 465 are refusals with 0A000, and most of
the others are the scale of a numeric power or the last digit of a double; `docs/executor.md` lists the kinds.
A sample of the cases that agree is the test `calls.tsv`.

Doubles use StrictMath although `exp(1)` then differs from PostgreSQL's in its last digit: Math may differ
between processors, and two nodes must agree. Regular expressions use RE2/J because the JDK's can take
exponential time or overflow the stack on an engine node.
