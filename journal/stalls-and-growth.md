# Stalls, growth and a lost machine

Three questions were left by [the run on 64 machines](sixty-four-machines.md), and one machine cannot answer them.

1. Where do the stalls of 1 to 4 s come from? They never appear over loopback.
2. Do reads and deltas grow with the machines? Processes on one machine share its cores.
3. Does the peak hold while a machine loses power?

The smallest cluster that can tell has 4 and then 12 servers of 8 cores, with three small machines for the catalog, and clients.
A bare TCP echo runs between all of them meanwhile, so that a stall of the network can be told from one of ours.

A second run, on 12 servers, is to tell whether fixed heaps end the stalls that the first found inside the nodes, and whether
writes keep their time once their streams share out the rows as they go.

Each figure below is of one run. The two runs had different machines, whose hosts took from none to half of a machine's time, and traffic is tunnelled on their own cores.
No read was wrong or stale, and after each run on 12 all 60 tables agreed with the model in four engines.

## The stalls are a growing heap

We had suspected the tunnels, and TCP's back-off, whose times fit. On 4 servers one reader stalled for 4.6 s on all gateways at once. The echo from that same machine went on, TCP had no timeout,
and one core was in the kernel while seven idled. `perf` showed one thread after another in `fallocate`, under `ZPageAllocator::alloc_page`.

ZGC commits a new page in the thread that wants it, under the lock of one file, and a virtual machine's host supplies each page at its first touch. So while a heap grows, every thread that
allocates queues up. ZGC also gives pages back after five idle minutes, so it can happen again.

| Heaps | Reads that took over 0.5 s |
| --- | --- |
| All growing, on 4 servers | Up to 4.6 s, in each of three steps at 60,000 reads a second or more |
| The clients' fixed | None on 4 servers at 180,000 a second. On 12, about 4,300 reads of up to 1.3 s after a machine was lost. Most came as one memory node's heap went from 1.1 to 1.85 GB |
| Those of gateways, members, row and memory nodes too | 125 reads of up to 0.73 s in about 30 million, all in two seconds at one gateway whose machine had TCP timeouts just then |

That the nodes' stalls had the same cause is inferred from their collectors' logs; no profile caught one. A local cluster's heaps still grow, since thirteen full ones would take most of a laptop.

## Deltas grow with the machines

| Servers | 4 | 12 | 12, second run |
| --- | --- | --- | --- |
| A delta of 10 million rows, applied everywhere, s | 7.1, 4.9, 4.7, 3.9 | 4.7, 4.0, 3.0, 3.3 | 3.1, 2.4, 2.5, 1.9 |
| Four at once, acknowledged, s | | 10 to 26 | 4.3 to 6.2 |
| Reads served a second, of 280,000 that seven clients offered | 180,000 to 189,000 | 191,000 to 194,000 | |

The reads' rate was that of 6,300 connections with one read each, at a mean of 33 ms. On 12 servers a bare relay then took 15 ms at the median and 95 at p99, as our reads did at p99, and most servers
were a third idle. So that step measured the clients' network. Three times the servers do not give three times the reads in any case: a lookup that misses the cache is then remote
eleven times in twelve, in smaller batches.

In the first run one server lost up to half of its time to its host. All its echoes were late, so its [pacer](pacing-by-echoes.md) fell to the least rate, and every write with a stream there took 25 s.
The benchmark gave each stream an equal share. Its streams now take pieces as they are ready, as the loader's do. The second run had no machine quite so slow, so it does not show what that change gains by itself.
A client with one stream to such a gateway still gets 20 MB/s, although holding it back made no read faster.

## A lost machine

Four writes at once every 20 s, 75,000 reads and 1,000 small commits a second. One of 12 servers was cut off and lost power.

| | First run: under three writes, and back after 30 s | Second run: between writes, and never back |
| --- | --- | --- |
| Acknowledged, s | 12 to 31, against 9 to 26 before | 4.6 to 7.7, against 4.1 to 6.2 |
| In all four engines, s | At most 64 | 42, then 22, then 7 |
| Read p99, ms | At most 188 | At most 70 |
| Small commits' p99, ms | At most 262 | At most 124 |
| Reads that failed | 332, one for each connection to that gateway | 332 |

About 35 small commits took 6 to 7 s each time, while their clients waited out the silent gateway.

## Reads, on servers that the clients can fill

Do reads grow with the machines where the servers are the limit? A third run asks that of 4 and then 12 servers of only 2 cores.
A first try measured nothing, since its readers started before the cluster served.

| Reads served a second, of 5 million rows, in successive 12 s | | | | | |
| --- | --: | --: | --: | --: | --: |
| 4 servers | 12,000 | 16,300 | 19,000 | 18,600 | 19,300 |
| 12 servers | 31,000 | 41,000 | 45,800 | 47,000 | 49,400 |

Three times the servers gave 2.6 times the reads, with about a tenth of their time idle. A core served far fewer than on the large servers, and we did not find out why.
These JVMs were two minutes old, with five to a machine.

## The whole peak, on 32 servers

Do 32 servers of 8 cores carry ten writes of 10 million rows at once, 1,000 small commits and 200,000 reads a second, on three billion rows, and go on doing so as one loses power?
Twelve were full at 120,000 reads a second, and their disks cannot hold those rows. One machine has an eighth of the cores.

A second run was to tell what a loss in mid-write costs, now that a loader leaves a silent gateway sooner. The first could not: by its losses in mid-write, its disks had no room for healing.

They carry the writes, and 94% or more of the reads; [the figures](../docs/performance.md#ten-times-the-load-on-32-servers) are in the manual. A loss hardly delays an acknowledgement.
Healing is the miss. With three losses 77 s apart, all three rounds were applied at the same moment, 94 s after the last loss. We did not find out why the first had to wait for the others.
