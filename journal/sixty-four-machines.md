# From 4 to 64 machines

[The last section](#three-billion-rows-on-64-machines) has the machines and the figures.
We ran 4 machines, then 16 three times, 32 and 64. The day, the faults and the archival at 16 ran before hedges and probes were
paced. The growth figures are all of one build, from before two holders began to sync a large write as its rows arrive.

## What stopped a run

### A slow gateway sent every shard to every node

Four machines loaded without trouble. On 16, all gateways but one ran out of heap within seconds of the first delta, and again
at each retry. Once a holder had not answered for 1.5 s, `Quorum` no longer counted on it and enlisted a stand-in. But that
patience ran for each node and not for each request, and every node held some shard of the same flush. So no stand-in looked
likely either, and the loop enlisted all 60: 64 copies of each chunk. A cold JVM that opens 64 TLS connections is enough to start
it, and with 8 or 16 engine nodes it had cost too little to notice. We found this by reading, not from a heap dump. The
same load passed after three changes:

- A shard has at most three stand-ins that have yet to answer. Test: `SlowGatewayTest`.
- A node that acknowledged anything in the last 1.5 s is slow, not silent, and is still counted on.
- Unanswered bytes were bounded only for each node, at a twelfth of the heap. Now the sum is bounded too.

### Overload made reads slower still

Offered 200,000 reads a second, 16 machines served 42,000, though they kept up with 56,000. The row, column and analytic nodes
were busy, which they are only for hedged lookups. A bare round trip took 3 to 5 ms under load, so many lookups passed the fixed
8 ms, and each hedge added packets. The limit is now four times the median wait, from 8 to 128 ms (`MedianLatency`). Probes are
paced likewise, since their rate grew with the gateways: four in one probe's wait. Afterwards 16 machines served 78,000 of
80,000, and on 64 those three engines stayed idle under overload. We did not run either change alone, nor the old build at 80,000.

Our first guess was that a machine could send only 13,000 messages a second. A bare echo over 400 connections made 95,000
round trips a second to one peer and 61,000 to eight. It is the tunnel's own packets that level off, and it batches for each
peer. So the more peers a machine talks to, the longer its round trip.

### The benchmark joined a write too early

At 32 machines, seven clients found a write in `sys.writes` between its `LOCK` and its `write_id()`, were refused, and gave up.
They now wait for the owner's word on the board. Started again, they resumed at the 28th delta. The reads at 32 ran while
a build was being copied to the clients.

### The default memory shares

A memory engine beside three others and a gateway on 32 GB had 5.6 GB for rows. A host's only memory engine now gets twice the
share, which is 11 GB there, and hosts with several are as they were. No run needed `memory_mb`.

## What was foreseen

Disk for each row was within 3% of the small runs, and the memory engine's 120 bytes a row were the 117 expected. No machine had
under 7 GB of disk left when we looked. A destroyed machine's copies were back 91 s after its nodes started with four shards
to an engine, and 157 s with one. The memory engine was last by a minute.

## Limits that remain

| Limit | What we saw |
| --- | --- |
| A first load grows less than linearly | A delta's slowest part decides, and 64 machines have a slower one. Nothing was saturated. More deltas in flight might hide it; not tried. |
| A read's p99 is twice its goal at rest, and eight times during a delta | Its median is already three or four idle round trips. We did not find out how much of the tail is the clients', which generate and send the delta too. |
| Every gateway talks to every catalog member and every memory node | At the peak, the catalog's leader used all of its 4 cores by its host's count, mostly in the kernel and the tunnel. Fewer gateways than machines would batch better; not tried. |
| Small commits at the peak | One connection for each table needs 50 ms a commit to keep up. On 16 machines beside 50,000 reads a second they reached 950 of 1,000; on 64 they took about 110 ms. |
| A vanished gateway holds its clients | Nothing tells them. The benchmark's waited 30 to 60 s, and the ten writes of that round took 46 s, we think for the same reason. |
| `CHECK TABLE` uses one core for each shard, and one engine at a time | On 64 machines that is an eighth of the cores, for 231 s. Running the engines side by side should take a quarter of the time. |
| Archival does not grow with the machines | 2.1 million versions a second on 16 and on 64, into one MinIO server on a client's machine. At 39 bytes each, a billion did not fit on its disk. |
| A killed memory node reads its shard back before it serves | 30 to 40 s for 47 million rows. The other engines answer meanwhile. |
| A restarted memory node once warned that 174 copies were being rebuilt | It had only been killed, and the warning cleared in 10 s. Its log showed no rebuild, so the warning is probably wrong. |
| `cluster init` is slow for many machines | It writes a machine's folder once for each of its nodes. For 323 nodes it took about a minute, on a very busy machine. |

## Three billion rows on 64 machines

[`./isochron bench fleet`](../docs/benchmark.md#isochron-bench-fleet), one run at each size, with TLS and default settings. Everything here is
measured, on different sets of machines. The run on 64 was made before bulk rows were [paced](../docs/internals/cores.md#sharing-the-network). No answer was wrong or stale.

| | |
| --- | --- |
| Machines | Virtual, 8 AMD EPYC cores, 32 GB and about 30 GB of disk. Each has a gateway and all four engines. Their speeds vary, between runs too |
| Beside them | Three machines for the catalog, and 8 or 20 clients of 4 or 8 cores |
| Round trip | 2 to 3 ms at rest, and 25 ms from a client that passes 45,000 packets a second. A bare two-hop relay has a p50 of 4 to 6 ms and a p99 of 14 to 19 |
| Bandwidth | 80 to 280 MB/s a machine. Traffic is tunnelled on each machine's own cores |
| Data | 60 tables, of 296 million rows on 16 machines and 3.1 billion on 64 |

### Kestrel's day

Deltas of 10 million rows, seconds apart, under 20,000 reads a second:

| Machines | 16 | 64 |
| --- | --- | --- |
| First load of all tables, s | 70 | 251 |
| A delta, applied everywhere, s | 2.7 to 4.3 over the first ten, and 2.4 to 2.8 later | 2.0 to 3.9, over six |
| Read p99 during a delta, ms | 29 to 49 | 39 to 54 |
| The same between deltas | 20 to 26 | 25 to 33 |

The network's bandwidth limits a delta, and its queues set the reads' tail. On 64 machines 150 more deltas followed back to back, under 2,000 reads a second.
The mean of each thirty stayed between 2.8 and 3.2 s, and the worst took 4.6 s.

### Under a peak, on 12 machines

An early build of format 3, with 146 million rows to begin with and six clients. Each column is one run of a few rounds, beside 1,000 small commits a second, all of which were made.
Hosts took up to a third of a machine's time. Requests are timed from when they were sent.

| | Four deltas at once | The same as a machine is lost for good | Ten at once, as it comes back |
| --- | --- | --- | --- |
| Reads offered a second | 75,000 | 75,000 | 120,000 |
| Not served | None | 332, on connections to that machine | 0.1%, for lack of a free connection |
| Read p99 during the deltas, ms | 66 to 80 | 52 to 70 | 96 to 100 |
| That of a bare relay, by 5 s | 29 to 56 | 27 to 73 | 39 to 85 |
| Small commits' p99, ms | 92 to 107 | 66 to 124 | 113 to 117 |
| A delta, acknowledged, s | 4.3 to 6.2 | 4.1 to 7.7 | 9 to 18 |
| Applied everywhere, s | 6.6 to 9.1 | Up to 42 | 21 to 26 |

Four such machines served 180,000 reads a second with no writes. On servers of 2 cores, three times as many served 2.6 times the reads.

### History, on 16 machines

`ARCHIVE HISTORY` moved 196 million versions (6.8 GB) to one MinIO server in 40 s. The p99 of latest reads went from 26 to 87 ms meanwhile, and that of
old deltas from 29 to 563 ms.
