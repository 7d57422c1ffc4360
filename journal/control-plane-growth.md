# Keeping the cost of a commit flat

## What grew

Found by reading the code with 256 nodes, 60 tables and 1,000 commits a second in mind:

| Part | Grew with | Now |
| --- | --- | --- |
| The feed | Nodes: the leader answered each of them for each entry | A tree of engine nodes, which pause between polls |
| A whole state | Pending changes: one message of at most 64 MiB, encoded for each node on a network thread | Pieces of 1 MiB, of one encoding that all share |
| Releases | Tables: an entry for each, one after another, twice a second | One entry for all |
| Labels | Past deltas: a Bloom filter for each 16,384, all in the heap and all probed | Sorted files that merge four at a time |
| History in the heap | Past deltas: 128 page records for each file | One time for each file |
| Snapshots | The state: commits waited while one was written | Written on another thread |
| Checkpoints and files | Shards written | See `small-commits.md` |

For the feed we also weighed sending a node only its own shards' entries. That alone would make the cluster's total
work flat too, but every node would no longer hold one and the same state, which much code relies on. So each node still
replays each entry. That is flat for a node, and adds up only when hundreds share one machine.

The supervisor's polls follow the copies and the clock, not the commits, and are as they were. So is the check of every
history file at a member's start, which still grows with the history.

## From 16 to 256 nodes

`./isochron bench --commits --commit-seconds 8` on one otherwise idle virtual machine with 32 cores, at 1,000 commits a second
offered over 60 tables. One run each, and the second of its two rounds. From 24 nodes on, engine nodes run without the
optimizing compiler. Checkpoints were still paced at ten a second on each node:

| Nodes | Done a second | p50, p99 ms | Leader's CPU, packets, bytes a commit | All nodes' CPU a commit | Most a second |
| --- | --- | --- | --- | --- | --- |
| 16 | 1,004 | 4.3, 12.4 | 962 µs, 5.9, 2,859 | 6.6 ms | 5,704 |
| 64 | 998 | 7.2, 20.0 | 1,099 µs, 5.2, 2,846 | 16.5 ms | 3,473 |
| 256 | 571 | 1,724, 3,832 | 1,006 µs, 3.4, 3,611 | 45.3 ms | 663 |

The leader's load is flat. At 256 the nodes together used 26 of the 32 cores, and the rate was missed. The count of files
pointed to checkpoints, and their pace was changed. The run at 128 nodes ran out of time.
