# Reports and joins

## The problem

The peers' report took 0.31 to 0.46 s where DuckDB takes 0.20. On a real cluster all 22 TPC-H queries were
right at scale factor 1, but nearly every join streamed the whole of `lineitem` through one thread of the gateway.

Figures called *shared* are from a 32-core machine under a load of 90 to 160, with a table in two column nodes.
They only rank. [performance.md](../docs/performance.md) has those of an idle machine.

## Grouping

A profile of the report (shared; 9.4 million rows, 4,800 groups) gave 89 ns of CPU a row on the nodes. Half was the
group table: each key is four longs, and 4,800 of them with their slots take 400 KB, so every row missed the
nearest caches twice. Decoding the two string columns was a sixth.

We had expected the gain to come from never decoding strings. But `origin` has 800 short values, which the
packer does not store as a dictionary, so codes from the engine could serve only one of the two keys. Instead
each key column gets codes of its own from a table that fits the cache, and the codes side by side index an array
of group numbers (`FewKeys`). That is only a cache before the general table, so it works for every type and
every engine, and switches itself off when a column passes 4,095 values. It took the 89 ns to 72. Where a column
was stored as a dictionary, the vector now keeps its codes, and only the dictionary's entries are looked up.

A third form of vector, which would also spare the decoding, was not built: every operator and engine switches
on the two forms, and decoding the dictionary was about 4 ns of the 72.

A loop of its own for strings of one length, such as `origin`, was no faster (5.9 and 6.7 ns a row against 5.4, shared), and
was dropped. On an idle machine the report took 0.19 s for 59 million rows: level with DuckDB, and far from half.

With 1.5 million groups (Q18) the gateway spent most of its time waiting for memory, on one thread. Beyond 32,768
groups it now splits them into 16 parts by hash. Whether it splits depends only on the final number of groups, and the
parts on the keys, so the order of the result still depends only on the data.

## Joins

A small input's keys were sent as a list of literals, up to 20,000. TPC-H's filtered inputs have 30,000 to 230,000
rows, so the list seldom applied. They now travel as a Bloom filter of 16 bits a key, for up to 500,000 rows. Because a filter is
pushed through the joins below it, filters chain: in Q3, 30,000 customers leave 150,000 orders, which leave
48,000 of 6 million lines. With this, the grouping cache and the read-ahead below, the 22 queries went from 38 s to 15 s (shared).

A first version stopped dropping repeated keys after 20,000 to save time. The filter's size, and so its false
positives, would then have depended on where batches end, and with them which side a join holds. It drops them all.

A filter does nothing for the commonest report, a large table joined to a small one and grouped by a column of the
small one. We weighed grouping by the join key before the join, but that computes the aggregates' arguments for rows
that the join would drop, which can raise errors that PostgreSQL does not. So the small table travels, as an expression
that maps keys to values (`Broadcast`). The join becomes a filter and a projection, and the nodes needed no new operator.
The price: each of the small table's columns carries the keys again, and a table that proves too large has been read in part for nothing.

## Shards that waited their turn

An ordered scan hands over what it has after 20 ms, and the gateway read only one reply ahead. So a selective
filter over a large table would run for 20 ms on all shards at once, and then on one shard at a time. We saw this in the code, not in a
measurement. A shard now goes on until it holds 512 KB.

## Scans and the heap

A memory node with a heap of 225 MB ran out of memory under TPC-H at scale factor 0.02, on 32 cores. We took the cause to be
32 scans at once, and did not confirm it with a heap dump. A node now runs one scan for each 64 MB of heap, and the same run passed.
That only hid the fault: see [node-memory.md](node-memory.md#one-budget-for-a-nodes-scans).

## Many groups, again

CPU profiles of Q11 and Q18, over tables of their shape in one process, were both led by the hash table's slow path (16% of the scan
threads' time in Q11, 21% in Q18). It hashed a key a second time, and compared keys while the table grew, though they are known to differ.
It does neither now. The gateway split each round of Q18's groups in only as many tasks as the round had pages, about three, and its one
thread copied the sorted results; now a page is cut into pieces, and each of 32 parts copies its own. None of this has been timed.

Two costs remain. Shards divide `lineitem` by its whole key, so a shard's partial groups are nearly as many as its rows (1.95 of
2 million). And a few values of a key's first column become one range from the least to the greatest, which is most of the table.

## A node's first report

The first report on a fresh node took 1.04 s, and later ones 0.19. We did not try fewer threads while code is cold, since the report would
still wait for the compiler, nor a cache of profiles, with which compiling would still begin at the first use. A node with 8 cores and a heap
of 1 GB runs three reports over a scratch table of its own engine when it starts, on one background thread (`WarmUp`). That too has yet to be timed.

## TPC-H, profiled

The method is not that of `bench --tpch`: its tables, refresh and queries at scale factor 1, but in two column nodes only, with one gateway, on
32 cores. Each query ran three times to warm up, and the figure is the median of the next five. Every answer was compared with the first build's, not with PostgreSQL's.
The two builds ran one after the other, once, with some other load on the machine.

| Milliseconds | Before (47cf748d) | After (aabf755f) | DuckDB 1.5.1, in another run |
| --- | --: | --: | --: |
| Q3 | 129 | 72 | 27 |
| Q9 | 525 | 349 | 81 |
| Q10 | 332 | 220 | 53 |
| Q18 | 313 | 253 | 38 |
| Q21 | 275 | 174 | 87 |
| All 22 | 3,106 | 2,087 | 686 |
| CPU of the nodes | 19,556 | 13,030 | |
| CPU of the gateway | 5,826 | 4,396 | |

The machine's speed varies as much as that: 45 minutes earlier the first build took 2,088 in all, as the median of three. Queries that the changes hardly touch (Q1, Q19) differ
by about 5% between the two columns, so most of the gain is real. The changes were not timed one by one; the shares below are from profiles.

| Share of CPU before | Cause | Change |
| --- | --- | --- |
| 25% on nodes | A scan in key order played the merge's tournament for every row, though one run held nearly all | After eight wins in a row, an input gives all its rows below the best rival at once. About 8% is left, mostly copying |
| 5% | Comparing longs with a constant shifted by a variable, which the compiler does not vectorize | Only operations on bits |
| 4 to 7% | Two calls of `arraycopy` a key, to put its prefix back | Words; 3% |
| 6% | Decoding keys through a switch a row | A loop a column, in ede236ae |
| 12% of the query's thread | Two arrays of a whole batch's pairs, made anew for each page of a few hundred rows | Kept; and a join by a unique key needs no candidates |
| 7% | A hash table of the small side's keys, only to drop repeats before a Bloom filter | A bitmap of hashes counts them, whatever their order |

We had taken the gateway's one thread for the worst gap, and built a probe that works on rounds of batches on several threads (e61860fe, removed in be385e83).
On four cores, five joins took 1,715 ms with it and 1,611 without. On 32, all 22 took 2,156 with it in one run and 2,087 without in another, and the first eight were slower in the same run.
We infer that the probe is too small a part: building the table, grouping and unpacking pages stay on the one thread.

Not tried: Q9 streams all of `partsupp`, since its other side is just over the 16 MB that a join looks into. Q10 groups by four texts that the customer's key decides.
Each shard gets a whole Bloom filter, though on a shard's key it needs a 64th. Eleven queries start a scan for a broadcast and throw it away, at 1 to 11 ms each.

`bench --reports`, once, with the probe still in: 0.168 s on the column engine for 59 million rows (0.388 the first time), and 0.154 on the analytic.
Beside 0, 1 and 4 connections that report, point reads had a p99 of 1.08, 2.44 and 3.20 ms.
