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
pointed to checkpoints, and their pace was changed. With the new pace:

| Nodes | Done a second | p50, p99 ms | Leader's CPU, packets, bytes a commit | All nodes' CPU a commit | Files |
| --- | --- | --- | --- | --- | --- |
| 13 | 1,010 | 4.1, 13.2 | 946 µs, 6.0, 2,840 | 5.7 ms | 2,041 |
| 128 | 988 | 6.3, 21.7 | 1,078 µs, 5.0, 2,973 | 17.8 ms | 2,458 |

At the old pace, 13 nodes had a p99 of 15.8 ms. 256 nodes have not been measured at the new one.

## The fault test at 256 nodes

A first try ended after four minutes, when the test's own process could not open a file. We then profiled 32 nodes on four cores,
and ran 256 twice on the machine above: `torture --seconds 60 --nodes row=63 --nodes column=63 --nodes memory=63 --nodes analytic=62`.

| With | Took | Checked | Result |
| --- | --- | --- | --- |
| `--tables 60 --faults KILL,KILL_LEADER,WIPE_ENGINE` | 150 s | 993 commits and 9,581 reads | Passed |
| Five tables, and each of the 19 kinds of fault | 283 s | 1,513 commits and 24,604 reads | Passed |

In the first, all nodes served after 22 s, and together they took 41 GB and about 24 cores. Two things grew:

- **The proxy's files.** It held 17,100 of its 20,000 after three faults. A gateway has six connections to each engine node, and
  engine nodes that once fetched from each other stay connected. When it nears its limit, the proxy now closes the connections that have
  been quiet for longest. Closing idle ones in the nodes would cost a gateway a thousand TLS handshakes for each delta, and was not tried.
- **`CREATE TABLE`.** Every node replays its placement, which weighs every node for every shard, with streams, on the thread that follows
  the catalog. It now allocates little, and was not timed by itself. Sixty tables with their indexes and first rows still take 36 s.

We had expected polling to matter. Under the test's load an engine node's CPU is spread thinly, and none of it was changed.

## Five million commits

`LongHistory`, among catalog-raft's tests, with all three members in one JVM of 1 GB. Every delta has a label. The machine was
shared, at a load that fell from 200 to 3, so the figures only show what does not grow. Questions are medians, asked
over the network, of deltas drawn from the whole history.

| Deltas | Through Raft | Heap of all three | A member's restart | By number, by time, by label |
| --- | --- | --- | --- | --- |
| 100,000 | All | 158 MB | 0.95 s | 719, 717, 733 µs |
| 1,000,000 | All | 155 MB | 0.42 s | 299, 307, 414 µs |
| 5,000,000 | The last 100,000 | 177 MB | 0.38 s | 454, 467, 539 µs |

The first 4.9 million of the last row were made by the rules alone, as Raft would have taken twenty minutes on that machine.
A restart is within a running JVM and from cached files, so a new process takes longer.

## A thousand nodes in the simulation

`LargeCluster` gives each machine a gateway and four engines, beside one member whose work takes no time. Eight clients commit and eight on each gateway read, all without a pause.

| Nodes | 61 | 251 | 1,001 |
| --- | --: | --: | --: |
| Probes a second | 23,000 | 25,000 | 25,000 |
| The same with a quarter of the readers | 14,000 | 23,000 | 24,000 |
| The supervisor's polls | 240 | 1,000 | 4,000 |
| Polls for the feed, unpaced | 18,000 | 68,000 | 122,000 |
| The same, paced as probes are | 17,000 | 16,000 | 15,000 |
| A commit, unpaced and paced, ms | 2.5, 2.0 | 2.9, 4.4 | 9.1, 15 |
| A read of the table that is being changed, likewise | 2.5, 2.2 | 3.0, 4.1 | 8.9, 14 |

So the pace costs time wherever the leader could have kept up. We kept it because a real one cannot: with 12 gateways and 1,000 commits a second, it already used 60% of four cores.
The default cluster has no pace. A tree for gateways would also bound the leader's bytes, at a round trip for each level; it was not built.

The 1,001 nodes at first did not start in 130 s. Each start had every node copy the map of all heaps, which was four fifths of the profile, and each commit had every node look for the least of them.
`Heaps` now shares the map and keeps its least. They start in 68 s, of which most is one `CREATE TABLE` of 256 shards, replayed a thousand times.
