# Catching up by what was missed

## The problem

Once 20,000 writes were unreleased anywhere, the supervisor passed over an absent node in every table. Each of its copies
that had changed at all was then rebuilt whole. A node away for 56 s rebuilt 2 million rows for 1,000 changed ones.

## Options

| Option | Why not |
| --- | --- |
| Pass over only the shards that cause the crowding | Helps the quiet table, and not the busy one. With cheap catch-up it buys little, so it was not built |
| Keep stages longer, on disk only | The catalog must still list each change, and that list is what ran out of heap |
| A call in the engine interface that takes versions | Six engines to change, and every outside one |
| Ask the peer for one delta at a time | The catalog no longer knows which deltas changed the shard, and there may be 10,000 |
| **Scan the peer once for changed versions, sort them by delta, and apply as usual** | Chosen. No engine changed |

A version's beginning is an upsert, and its end a delete unless the next version begins there. Versions come in key
order, so runs of them cover separate key ranges: once each run is sorted by delta, a delta's changes are the runs' slices
one after another, with no merge (`MissedChanges`). Small deltas go to the engine in groups.

Cold history is read by the peer as for any scan. Truncated history no longer shows deletes, so a copy behind the floor is
still rebuilt, as is an empty one.

Two rules had to move with it. A copy that is catching up no longer holds releases back while stages are crowded, or its
return would have stalled writers. And copies were made elsewhere after exactly the ten minutes that a node should be able
to stay away, so that is now fifteen. The price is five more minutes with one copy fewer after a real loss.

## Measured

The default local cluster on 32 cores. `memory-1` and `column-1` were killed together, and missed five deltas of 10 million
rows to a table of 50 million, and 212,235 one-row commits to 20 other tables. They were started under 1,000 commits a second.

| | Has all that it missed, from `cluster start` | Copies caught up | Rebuilt | CPU |
| --- | --- | --- | --- | --- |
| `memory-1` | 21.6 s | 672 | 0 | 95 s |
| `column-1` | 29.8 s | 672 | 0 | 60 s |

All four engines then gave the expected totals and the same checksums. Writers kept their rate, at a mean of 4 to 7 ms,
but for one stretch of 5 s at 771 a second.

By the logs the 640 copies of the small tables took about 2 s of each figure, and the 32 bulk ones nearly all the rest. We had expected the opposite.

A later run made the full count, on the same machine. `row-1` and `analytic-1` missed 600,143 one-row commits to 60 tables, and five deltas of
10 million rows. Started under 1,000 commits a second, both were current after **17.3 s**. Each caught up 1,952 copies and rebuilt none, and all
four engines agreed on the large table's totals and on `CHECK TABLE` of the others. The large table began with 19 million rows and not 50, so more of its changes were
inserts, which cost less. Most of the commits came at up to 12,900 a second and not over ten minutes.

A worse run: a tenth of the rows and 55,000 commits, with all 13 nodes on four busy cores that could not carry 1,000 commits
a second, took 70 s. It too rebuilt nothing.

## A restart with 600 tables

Each table had 1,000 rows, so the node had 38,400 copies. From the start of its process until `await_applied` returned, one run each:

| Node | Its copies | Cores | Seconds |
| --- | --- | --- | --- |
| `column-1` | All in folders of their own | 32 | 11.0 |
| The same | | 4, shared with seven other nodes | 19.6 |
| `row-1` | 6,600 in folders, the rest in the redo log | The same 4 | 13.2 |

Opening a copy lists four folders and syncs one. At rest such a node spends 15% of a core on its four reports a second, and the leader
3% for each node on reading them. Neither was changed.

## Not tried

The peer also sends the values of versions that only ended, which the copy has. Leaving them out would about halve the bytes
of an update, and needs a program on the peer.
