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
