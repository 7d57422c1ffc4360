# Making lost copies again soon

A node that died 0.4 s after a commit kept `await_applied` waiting for 905 s, though `cluster remove` then took 4.7 s. The wait was a constant 15 minutes, whatever the node held.

## When to begin

| Option | Verdict |
| --- | --- |
| A shorter constant | Ten seconds suits 100 MB. For a terabyte, every reboot would copy gigabytes for nothing |
| At once, and cancel on return | Every restart loads the survivors, which are already carrying the absent node's reads |
| Longer after SIGTERM, or while the machine refuses connections | Both guess at intent. A machine that is shut down for good also gets SIGTERM |
| As long as the rebuild would take | Chosen. It is the rent-or-buy rule, and costs at most twice the better choice in hindsight |

The estimate uses the configured rate, which also paces the work, and not a measured one: a cluster's first loss has no measurement. Pacing also bounds a needless start, since a node that returns finds at most five seconds' worth of copies under way.

## What else had to change

- **A lost node's copy was dropped even if nothing replaced it.** With `memory*2` on two nodes that made `await_applied` succeed after 15 minutes; after 10 s it would also have cost a whole rebuild for each slow restart. It now stays until it is replaced.
- **The handover waited for checkpoints,** which give way to large writes for up to 30 s. A holder that is down has no checkpoint that anyone counts on, so its successor need only have applied the changes.
- **A return looks like a move.** Both leave a shard with an old, current copy and a new, unbuilt one, and a move must not be called off. The supervisor remembers which holders were lost. A new leader does not, and finishes those few as moves.
- **Wrong at first:** balancing ran in the same plan that called rebuilds off, and counted the copies that were about to go. It moved ten shards of 64 to the node that had returned, and then ten back. An engine is now not balanced while such a race is open.

## Room

Free space is asked of the nodes, so it is no part of the catalog's state, and a new table is still placed by counts. A copy's size is its table's mean in that engine, scaled by how that shard compares in the other engines,
because the only node that knows it is the lost one, and `shard_by` can make one shard a hundred times another. Memory is estimated from the receiver's own ratio of memory to disk. Copies that are placed and unbuilt count in full, so a stale survey errs on the safe side.

Not built: moving shards off a node that fills by its own growth.

## Evening out afterwards

In a model of two nodes an engine, with zones lost at random, a node could end with all 64 of its engine's copies and the other with none. The first guess, that it takes two moves at once,
was half of it: with three engines in three zones it takes three. So a move may be a chain, in which each copy fills the zone that the last one left. Only the first must come from a node above its share,
and none goes above one, so chains end. The other half was a spare copy that healing had added for a second zone. The move that made it needless was refused, because it let two holders go.
Four engines in three zones never got stuck. A spare still stays where no node is above its share.

## Two rebuilds that went wrong

- A source that gave 53200 was asked again for ever. A scan of plain versions computes nothing, so its memory depends on the engine and the node, and it now goes on at the next copy. Queries do not: their 53200 would recur, at the cost of running four times.
- A copy whose shard's last change was older than the retained history could not catch up after a long rebuild, and was rebuilt again. It now remembers until which delta the shard lay still, and catches up from there.

## What it gave

All on four cores of a crowded host, so rough. The wait of 10 s is most of each figure.

| Run | Every engine was whole after |
| --- | --- |
| `torture --case zone-lost`, six losses of a zone with its disks. Writes were back in 0.5 to 0.6 s | 14 to 16 s |
| The main job at a fiftieth of its rows on four loopback machines, one frozen in mid-write; three runs | 22 to 26 s |
| The same at a tenth, where a usual delta took 17 to 26 s | 57 s |
