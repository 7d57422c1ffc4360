# Merges on a nearly full memory node

## The problem

A merge in memory frees its inputs only when it ends. One that did not fit ran until the budget was spent, was thrown away,
and began again in the next apply and the next upkeep. A full node is also the one that wants merges most, so each apply cost a
merge of most of the shard.

## Options

| Option | Result |
| --- | --- |
| Estimate the output, and begin only if it fits | **Chosen.** The key samples give the current rows, and the oldest run their size |
| Demand room for all the inputs | Not built. It refuses the merges that free most: those of runs that are mostly garbage |
| Only wait after a failure | Kept as the backstop. Rows that have grown defeat the estimate, so a failure records what the merge had taken, and the next waits for a quarter more |
| Merge by key ranges, freeing as it goes | Not built. It would need no second copy, but readers in other processes hold whole runs |

While the merge of all runs waits, the newer runs still merge by tiers, or lookups would slow with every delta. They merge only by
their number, never by their garbage: deletions stay in such a merge, so that rule would hold again after each delta.

## Numbers

One shard of 1.5 million shipments and 140 evenly spread deltas of 4,883 rows, with all upkeep after each. The budget was 105 MB, or 140 with
UUID keys. Thread CPU in ns for a changed row, on a busy machine, old and new side by side. The apply is the median of the later half.

| | Apply, before | After | Upkeep, before | After |
| --- | --- | --- | --- | --- |
| Integer key | 23,500, 23,300 | 478, 480 | 10,800, 10,500 | 2,000, 2,030 |
| UUID | 21,600, 23,800 | 504, 519 | 10,800, 11,800 | 2,660, 2,840 |

A third pair, of 200 deltas, gave 30,100 against 498 and 29,400 against 580. Forty deltas did not show the fault, since no merge was due yet.

## Left

A shard whose merge never fits gathers garbage until it is evicted, as it did before. Of an evicted shard the engine keeps [the rows in use](rows-in-use.md).
