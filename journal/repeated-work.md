# Work that a report did twice

**The problem.** TPC-DS at scale 1 took 30.4 s on four cores, and DuckDB 4.8 s. `EXPLAIN ANALYZE` of the slowest showed why. A `WITH` query ran once for
each use, and a `ROLLUP` once for each set, so Q14 computed one intersection fifteen times.

## Options

| Option | Verdict |
| --- | --- |
| Materialize each `WITH` query that is used twice, as PostgreSQL does | Not built. A use that wants one key would lose its lookup |
| A plan node for shared rows | Not built. It hides its input from a join's keys, and every walk over plans would need a case |
| **Find equal subplans when a query is prepared, and keep the first one's rows** | Built. Equal plans give the same rows in the same order, so only the time shows it. If a row fails, each use runs by itself, since one may stop before that row |
| An operator for grouping sets | Not needed. The planner puts each set over the finest groups, which are then an equal subplan. Sums of doubles are rounded once, so they cannot be added up again, and keep the old way |

## What each change gave

Seconds of CPU in the gateway and the column node, one warm run each, with the same answers. The changes were measured together, on a busy machine, and before on
four cores but after on eight. So each is credited only with the queries whose plans it changed.

| Change | Query | Before | After |
| --- | --- | --: | --: |
| Equal subplans | TPC-DS Q14; Q23; Q75 | 12.0; 7.2; 3.6 | 2.8; 4.8; 2.1 |
| Subtotals from the finest groups | Q22; Q67; the month-end cube | 5.7; 7.3; 3.8 | 1.7; 4.9; 1.4 |
| Those, and a join's keys in each branch of UNION ALL | Q5 | 1.9 | 0.7 |
| A top-N tests its first key a column at a time | The 100 dearest shipments | 0.7 | 0.5 |

These followed from profiles and plans, and their gains were not measured apart:

| Change | Evidence |
| --- | --- |
| Up to 2 million keys go into a Bloom filter of 1 MB, if a sample shows eight times the rows on the other side | At scale 10, TPC-H Q3, Q10 and Q21 had 0.6 to 1.5 million keys, just past the limit, and got 15 to 60 million lines unfiltered |
| Threads that read an exchange may be paid for outside the buffers | Q18 kept 2.5 of 8 cores busy. Its exchange had filled the buffers, from which the threads' memory came too |
| Tables of leaves are sized once; close integer keys of `IN` and of broadcast tables index an array | Growing was 4% of the gateway's samples; those probes were 10% of a node's in TPC-DS |
| Ranges are searched a batch at a time; rows are dealt out from their own batches | 4% and 17% of the gateway's samples |
| A large table's keys grow by a quarter | Doubling at 8,388,608 keys passed a query's memory, and an `INSERT` of 8.6 million rows was refused |

## What is left

The profile is flat. Collecting garbage takes 10 to 19% in both processes, since every batch is new memory, and copying rows into partitions about as much.
The merge into key order is about 15% of a node, and so 5% of the whole: unordered scans, which could not be resumed on another copy, were not built for that.
Most queries of TPC-DS are many small scans, each of which costs 64 calls. The branches of UNION ALL still run in turn.

An `INSERT` holds its keys in memory to find one that comes twice. At 100 million shipments, half a year's billing has 43 million, and is refused. That check has to spill, or move to the nodes that sort the rows anyway.
