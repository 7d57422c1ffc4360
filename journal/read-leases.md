# Read leases

## The problem

On separate machines a read of the latest delta needs a round trip that leaves after it has arrived, even if its row is cached. [No sharing removes that](holding-reads-back.md).
[Monotonic reads](monotonic-reads.md) give up the promise instead. A lease keeps it, and rests on a clock.

## Options

| | Verdict |
| --- | --- |
| A gateway trusts its last proof for a while, as in the first trial | Unsafe: no commit waits. It is the model's first planted bug |
| Revoke before the leader **publishes** a commit, in the round that previews make | Not built. It would stop the thread that applies entries, and so all tables' commits. Followers apply, stream and show entries too, and a new leader has published them already, so it could answer no probe for one lease |
| **Revoke before the leader logs it** | Kept. A decision changes nothing, so it is dropped and made again, and other requests pass it. No entry in any log can then be early, and proofs, beacons and failover stay as they were. The round trip no longer overlaps the log's sync |
| One lease for the whole catalog | Not built. `read_delta()` and transactions could use it, but any busy table would end all leases |
| Renewal by a timer | Not built. Renewing only when a read comes means that a table which nobody reads costs its commits nothing |

A lease on one table says nothing of the others, and a statement's delta can be seen. We first overlooked that a read fixes the delta for the rest of its implicit transaction, and that preparing one can too.
So a lease serves only the last statement before a Sync, and none that calls `read_delta()`.

The first version logged a postponed request with its old stamp, which may be ten seconds old. It is now stamped again.

## Beside the other two modes

Four namespace machines with TLS, each with a gateway, a memory and a row node; 5 million rows, the benchmark's uneven keys, and a lease of 250 ms. The modes took turns in one cluster, three windows of 5 s each.
**The host had three times as many runnable threads as cores**, so counts are firm, CPU compares, and times only rank. Two packets of each read are the client's.

| 20,000 reads a second | Default | `monotonic` | Lease |
| --- | --- | --- | --- |
| Packets a read | 3.69, 3.87, 3.91 | 2.55, 2.65, 2.59 | 2.56, 2.66, 2.61 |
| CPU a read, all 15 nodes, µs | 205, 194, 197 | 137, 145, 137 | 151, 140, 140 |
| Of that, loops of gateways; memory nodes; members | 104; 43; 1 | 77; 22; 0 | 75; 21; 2 |
| p50, ms | 1.39, 0.73, 0.77 | 0.55, 0.41, 0.44 | 0.63, 0.37, 0.40 |
| **Flat out, 64 connections** | | | |
| Thousands a second | 46, 53, 57 | 91, 82, 82 | 70, 87, 90 |
| CPU a read, µs | 105, 103, 98 | 64, 64, 66 | 68, 68, 69 |

What is left beside the client's packets is the 0.3 lookups a read that neither the cache nor the local copy serves.

| A commit of one row, beside 3,000 reads a second: median ms | No lease, or `monotonic` | Lease |
| --- | --- | --- |
| One every 0.3 s, so that each revokes four leases | 15.9, 12.9, 14.5 | 13.7, 15.2, 21.0 |
| Back to back, so that none is granted | 10.8, 10.3, 10.7 | 10.8, 10.2, 12.8 |
| The first after a gateway was paused | | 35, 145, 155; later ones as usual |

So the two modes cost a read the same. Monotonic reads cost a commit nothing, serve every query and need no clock, and are the better choice where they are enough. Leases are for clients that talk to each other, or whose pool cannot carry a delta.

## Tests

`LeaseModelTest` has 155,000 states. The simulation holds every lease against the newest state that any member has applied, and catches a gateway that only says it has given one up.
In the fault test, reads whose delta lay before a commit to another table show that leases were in use.
