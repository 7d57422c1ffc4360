# History at length

[Periods](cold-periods.md) left five things open: heaps that crept, reads that suffered beside a move, seven years' count of deltas, a table larger than memory, and
the scrub of a bucket. [Performance](../docs/performance.md#cold-history) has the final figures.

## Reads beside a move

On eight cores, `ARCHIVE HISTORY` took the latest reads' p99 from 0.98 to 7.0 ms, although its threads were nice, had long slices and kept off the spared cores.
To compare paces on one cluster we patched the archiver to export the same 5.7 million versions over and over, for 8 s at each setting, and pinned threads from outside.
There were 8,000 latest and 200 old reads a second, and 0.1% of the time was stolen. Where a setting came twice, both are given.

| Pieces at once | Latest p99, ms | Old p99, ms | MB written |
| --- | --- | --- | --- |
| None | 0.47, 0.52 | 1.66, 1.73 | |
| 16, the first 8 s | 3.10 | 7.47 | 320 |
| 16, later | 2.73, 2.25 | 6.06, 5.03 | 634, 742 |
| 4 | 1.10 | 2.79 | 648 |
| 2 | 0.57, 1.68 | 1.68, 4.61 | 367, 278 |
| 2, resting half the time, as the policy does | 0.45 | 1.42 | 182 |
| 16, pinned to 4 cores | 4.86 | 7.96 | 575 |
| 16, pinned to 2 | 0.79, 0.85 | 2.25, 2.34 | 426, 384 |
| 16, pinned to 1 | 1.08 | 3.12 | 174 |

So what counts is how many cores are busy. We had expected pinning to win, since it needs no agreement between the nodes of a host. It was no better than few pieces, and would slow
a move that nobody reads beside. Threads that queue for a core also lengthen their process's safepoints, which reached 80 ms in the first run.

A statement now works on a piece for every four cores while any gateway serves point reads (`ReadWatch`). The engine nodes cannot tell, because most reads never reach them.
The policy is unchanged: it is gentler than that unless it has fallen behind, and then it must catch up.

In `bench --history`, with scans of old deltas running too, the p99 during the move fell from 7.0 to 1.94 ms, and that of old reads from 18.1 to 6.2. The host was quieter in the second run (idle 0.50 against 0.98),
so the gain is from 7.1 to 3.9 times the idle figure. The 14 million versions took 10.1 s both times: a short move is mostly compiling. A long one goes at half the speed.

**A cold lookup** decoded every column of 4,096 rows for one. It now decompresses the pages into one buffer and reads only its row. Alone, in three alternating runs on a busy machine, that took it from 1.01 to 1.22 ms of
processor time and 1,388 KB of garbage to 0.74 to 0.89 ms and 462 KB. Smaller row groups would gain more, at a cost in bytes and scans; we did not try them.

Not built: pinning scans of cold history to two cores took the latest p99 beside them from 0.95 and 1.24 ms to 0.44, but slows those scans. A node's first cold lookups are slow (a p99 of 11.8 ms in the first 8 s, then 4.5 and 3.2),
and a warm-up would cost every start of every node.

## The heaps

The cached indexes of files that had been truncated or rewritten stayed until the cache was full. `IndexEviction` now drops them. With it, histograms of the four engine nodes at about deltas 200, 500 and 620 of a day showed
no index, and nothing else that kept growing: parked threads, the redo log's links and byte arrays rose and fell with the work in hand. The gateway's row cache and the members' recent log fill up to their bounds.
In `bench --years` the eight heaps held 356 MB at about 550,000 deltas and 355 MB at about 1.2 million.

That day had 100,000 rows, and shared four cores with two other clusters. Its times say nothing: the last fifty deltas took 1.64 times the first, at a load of 190, and reads queued for up to 23 s. Its heaps were 0.23 to 0.26 GB from delta 180 to 660, and 0.29 at the end, with work piled up.

A day of 500,000 rows, on calmer cores, went from 0.31 GB at delta 120 to 0.34 at 720. We took no histograms of it, so it is only likely that the bounded caches explain that.

## Seven years' deltas

Deltas of 16 rows on 13 nodes came at 210 a second on four shared cores, since each touched 14 shards in four engines. One-row deltas on eight nodes came at 640, and twenty
whole rewrites a week keep the periods as many as before. The product needed no change.

## A table larger than memory

No memory cgroup was ours to make, so nothing limited the page cache. We gave each engine node 320 MB instead, and dropped the large table's files from the cache every second. That leaves unsynced pages cached, and the host's own cache.

The first run lost its memory node, and its log. With 256 MB, the least that is allowed, the node ran out of heap in its second delta. At 320 MB it had 35 to 40 MB alive in a heap of 120,
which ZGC often left 100% full after a major collection: 19,746 stalls in 133 s, of up to 164 ms. Memory nodes had been exempt from the rule that small heaps use G1, for the sake of short pauses.
Under 180 MB they now use it too. The node of 256 MB then took 26 deltas in 0.7 to 1.5 s each, and paused for 79 ms at most.
