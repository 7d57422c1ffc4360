# Moving shards

An added node got no shards: placement kept every holder that could stay, and dealt new tables out by
`table + shard`, with no idea of their sizes.

## How a move is recorded

A move needs no state of its own in the catalog. Where a shard has a holder to spare, the later ones in its list
stay, so a move is one entry that appends the new holder, and a later one that drops the old. A new supervisor
finishes what it finds. The other way round, with the first holders staying, reads would have asked the unbuilt
copy first, since they take equals in the list's order.

With moves in both directions, a node can be given a shard that it has just given away, and report its old copy
as whole before it has followed the catalog as far as dropping it. So a report now carries the node's catalog
index, and a handover waits for one from after the move began. This was found by reading, not by a test.

## Where sizes come from

| Source | Why not |
| --- | --- |
| Bytes committed, summed in the catalog | Needs no calls, but never falls, so a small table with much archived history would look huge |
| Each copy's size, in every report | Thousands of files looked at four times a second |
| **A survey once a minute, and when the nodes change** | Chosen. It gives each table's mean shard in each engine, so one copy's merge moves nothing |

## What to move

`PlanTest` has 60 tables whose sizes fall as rank^-1.5, on machines with a node of each engine.

| Machines | Heaviest node, of the mean | Bytes moved, of all | The least that could be |
| --- | --- | --- | --- |
| 16 to 17 | 1.05 | 0.059 | 0.059 |
| 16 to 50, three zones | 1.03 | 0.70 | 0.68 |
| 50, as created | 1.03 | 0 | 0 |
| 17 to 16, four zones | 1.05 | 0.069 | 0.059 |

- The first version applied all rules in one pass, and from 16 to 50 moved 1.04 of all bytes: old nodes still
  heavy with small tables gave away large shards, and were later refilled. Gaps in bytes now wait until no
  share can be mended.
- Putting an even share before a fourth machine left shards with two copies on one machine after 17 to 16. A
  replacement now takes a machine of its own first, and balancing evens things out afterwards.
- In that model the largest table has about a third of the bytes. Where one table has nearly all of them, 50 nodes
  cannot do better than 2 / 1.28 = 1.56 of the mean.

## The pace

The supervisor spaces out the copies that a node is given. Throttling the stream itself would be smoother, but a
rebuild holds one of the node's write threads, and every stage of its shard, for as long as it runs. So one large
shard still moves at full speed. What that costs the readers on a slow network has not been measured.

## Several copies in an engine

A table lists an engine once for each copy, so no command changed. `Route` rotates the best engine's copies, which
spreads lookups and scans alike, and costs a table with one copy a single comparison. Choosing by the key's hash
would use caches better, but leaves a hot key on one node.

## Under load

`torture --case moves --seed 775651473 --rows 200000` ran three times, on 32 cores with a load average of 120 to 260.
The first, at 1,000 reads a second, **failed**: the readers' ten connections fell 30 s behind. No answer was wrong
and the cluster returned no error first, and the run did not say in which step the backlog grew, so the case now does.
At 50 reads a second it passed, and then at 1,000 as well, with the worst backlog (12 s) in the first step, just after
the nodes had started. The crowded machine is the likely cause, but only a run on an idle one can show that.

The suite's run of this case (64,000 rows, 200 reads a second on two connections) failed in the same way with seed
865558337, at a load average of 210 to 330. The readers were 30 s behind in the first three steps and 2 to 26 s in the others,
so they lacked throughput throughout: two connections keep up only while a read takes under 10 ms. `drain`, which moves no
shard, failed alike in the same minutes. That again points to the machine, and again does not prove it. On idle machines of 8 cores, at a91f285a, that seed and 967665901 both passed.
