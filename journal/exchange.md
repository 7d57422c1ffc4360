# An exchange that spills

**The problem.** On a freight company's month-end data with 20 million shipments, 13 of 25 reports got 53200 on a gateway
of 3 GB, and the rest took about six times DuckDB's time. Every join, window and sort held all its rows, on one thread.
Of eight copies of one report, five were refused.

## The constraint that shaped it

One query at one delta gives the same rows everywhere, also under a LIMIT without ORDER BY. The usual hybrid hash join breaks that:
it keeps what fits and spills the rest, so its order shows the memory that was free. Three ways out were weighed, on paper:

| Option | Verdict |
| --- | --- |
| Number the input rows, and sort the output by those numbers | A sort after every join |
| Adapt to memory only where no operator above sees the order | Two paths to test, and which error comes first would still vary |
| Split by the data alone, against fixed sizes; memory only decides where a chunk lies | Chosen |

So a join of two 20 MB inputs is partitioned even on a gateway with 100 GB. That costs less than it sounds, since a leaf
stays in the cache. It also makes tests strong: with leaves of 300 bytes, seven rows take every path, and each query of the
comparison with PostgreSQL runs three more times, on one thread, on four, and with everything spilled, and must give one order.

Partial groups could not follow that rule, because how many a node sends depends on its engine and its memory. Many groups come in
the order of their hashes instead, which no split changes. Sorts, windows and ordered aggregates use ranges for the same reason.
Giving each sampled bound a range of its own was the useful trick: a split then always makes progress, and a heavy key ends up alone and
known to be alone, so a median over it sorts one range, and a sort skips it.

Ranges were chosen over merging sorted runs because they reuse the exchange and leave no serial merge. They write the rows twice.

A partition is a list of immutable, checksummed chunks, named by source and number, and a task needs no session: its subqueries
are computed first. That is what running it on another machine needs. [Slices](slices.md) were built instead.

## Figures

Four cores shared by gateway, two column nodes and catalog; DuckDB on the same four. The machine had a load of 40 to 140 from
other work, so these are rough. Seconds, the best of two or three runs. The new figures at 5 million are of a second pass;
the first, with cold code like the old one, took 11.4 s for all 25 and 5.6 s for the 15.

| Step | Rows | Reports answered | Their total | DuckDB |
| --- | --- | --: | --: | --: |
| Before | 5 million | 15 | 5.9 | 1.2 |
| The exchange, the same 15 | 5 million | 15 | 4.1 | 1.2 |
| The exchange, all | 5 million | 25 | 9.9 | 3.4 |
| The exchange, all | 20 million | 25 | 45 | 18 |

Later changes, at 20 million, in seconds of CPU. They were measured together, after the data had been loaded again in fewer deltas, which by itself
made the engines' ordered scans cheaper. So each is credited only with the process and the report whose profile it addressed.

| Change | Evidence | Report | Before | After |
| --- | --- | --- | --: | --: |
| Long keys keep their hash in the slot; a cheaper hash up to 24 bytes; a second split aims at an eighth of a leaf | `StringTable` was 28% of the gateway's samples | Join on a reference, gateway | 16.3 | 12.4 |
| The same | | Duplicate references, gateway | 6.3 | 4.8 |
| A function of a date is computed once a value | `java.time` was 56% of the node's samples | Revenue by month, nodes | 5.7 | 3.5 |
| A node gives up grouping when under 4% of its first 16,000 rows repeat | Closing a scan does not stop it, so all 64 shards grouped in vain | Billed twice, nodes | 2.0 | 0.4 |

With those, the 25 reports took 34 s. DuckDB's 18 s was taken a quarter of an hour earlier, under a like load.
Killing a column node in the largest join gave the same rows.

A later profile at 5 million rows, on three cores, had the 28 reports at 2.6 times DuckDB's total, with equal rows. Two of its tops were removed. The figures are
the CPU milliseconds of the gateway's report threads, the mean of four runs; a join on integers stayed at 430.

| Change | Before | After |
| --- | --- | --- |
| Long keys are probed a batch at a time, so that their cache misses overlap, and compared by words | Join on the reference 3,215; its distinct count 1,220 | 2,610; 995 |
| Sort keys that are all longs without NULLs are encoded a column at a time | Running balance 1,640; latest of each customer 1,270; whole-table sort 930 | 970; 800; 765 |

What remains on the engine nodes is led by the merge of runs into key order, 18%, which a hash aggregation does not need.

Sixteen reports at once all finished, in 25 s, with up to 1 GB of scratch files; a small aggregate took 0.2 s meanwhile.

## What went wrong

- **Paused tasks were paid for by nobody.** A task's memory comes with its thread, but a part that waits for a slow client has none.
  A crowd of suspended sorts ended a 256 MB gateway. Such a part is now counted against the clients' budget.
- **A runaway join could keep every thread,** and a query whose tasks were queued could not even be cancelled. A query now does its
  own tasks when the pool stands still. Doing so whenever it waits was rejected: its thread is not niced.
- **Joining by shard depended on memory at first.** A scan that had no room for 64 copies of its filter came as one part,
  and the join then chose hashes, and another order.
- **Looking ahead in parallel** has to stop each part by the size of the parts before it, not by the total. Otherwise whether an input
  counts as small depends on which thread met a failing row first.
- The scans' pool could not be reused: tasks wait for pages, and the catalog's feed is decoded there.

## Statistics

Plans are cached across deltas, and stored statistics would make the order of rows depend on when they were gathered. Exact counts
at each run would cost a scan of every table. A join by primary key cannot add rows, and small inputs already filter the
other scan, so only joins that no key bounds are sampled, from one shard. In the test's three tables, the first join gives 24 rows where the text's order gives 12.5 million.

## A subquery in an aggregate

The planner unnested subqueries in filters and select lists, and had no case for groups or windows. It has now, unless a sort below
feeds a call that sees its order. 3,000 rows took 192,128 shard scans.

## Frames that slide

A sliding frame was added up afresh for each row, since sums of doubles and minima cannot take a row back. Once large windows ran at all, that showed:
100,000 rows with a frame of 13,000 took over 20 s. Subtracting would serve only exact sums, and a segment tree needs the whole partition
in memory. Two stacks serve every aggregate that can be merged, and replaced the special case of frames that run to the end.
