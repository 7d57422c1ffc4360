# Reads without a hop

**Problem.** After two rounds of placing threads ([one](reads-beside-a-write.md), [two](tracing-slow-reads.md)), reads beside a write had a p99 of 3.5 to 10 ms against a goal of 2.
Flat out they reached a fifth to a third of PostgreSQL's rate, and on a busy host they fell seconds behind. Each needed a gateway's loop twice, a memory node's and two catalog members'.
[The proof of freshness](freshness.md) was made local at the same time. This entry is about the rest.

## What a read cost

On eight cores at 20,000 reads a second, with keys of Zipf's law. Switches are from `/proc/*/schedstat`, calls from `perf stat`, bytes from `jcmd Thread.print -e`.

| For each read | Before | With the cache | Now | The least possible |
| --- | --: | --: | --: | --: |
| Threads that it waits for | 4 | 3 or 4 | 1 | 1 |
| Context switches in all servers | 2.0 | 1.6 | 1.1 | 1 |
| System calls in the gateway | 6.6 | 5.3 | 2.9 | 2, and a share of a wait |
| Bytes allocated in gateway and memory node | 9,600 and 1,800 | 8,400 and 800 | 4,500 and 0 | 0 |

Over half of a gateway's time was the kernel's, and a fifth was waking others. Its Java profile was flat, with no method above 4%.

## Repeating the collapse

`ThreadStalls` in `testing/bench` stops each busy thread of the servers for 3 ms at a time, a fifth of the time. With 20,000 reads a second offered on 32 connections and eight cores, single runs:

| | Served | p50, p99 in ms |
| --- | --: | --- |
| Before | 15,200 | 650, 930 and growing |
| The cache, and the probe stubbed out | All | 1.0, 12 |
| That, on four loops in each gateway | All | 0.27, 5.1 |
| That, with a hedge after 1 ms | 15,100 | 610, 940 and growing |
| Now, on a busier machine | All | 0.61, 5.6 |

## Each design alone

The main job on an idle but slow machine of 32 cores, where a delta took 2.2 s. One build switched designs between deltas, in shuffled order, for twelve deltas each.
The probe was stubbed out, but for the first two lines. Rates are the best of three runs with 64 connections.

| Design | p99 in a delta, ms: median, worst | p50 | Reads a second flat out |
| --- | --- | --: | --: |
| Before: loops added by CPU used, and polling | | | 146,000 |
| With the cache | | | 161,000 |
| And no probe (one polling loop in a delta) | 3.5, 13 | 0.32 | 262,000 |
| The same, with a hedge after 1 ms | 3.0, 250 | 0.32 | |
| One sleeping loop | 5.3, 12 | 0.47 | |
| Four in a gateway, two in a memory node | 2.6, 8.5 | 0.48 | |
| The same, held to the spared cores | 3.0, 10 | 0.47 | |
| That, with a hedge after 1 ms | 14, 40 | 0.48 | |
| Sixteen and eight (**taken**) | 2.4, 3.6 | 0.50 | 239,000; 141,000 without the cache |
| The same, held to the spared cores | 2.3, 7.4 | 0.51 | |
| Sixteen that answer with one fixed row: the floor | 0.9, 1.7 | 0.19 | 450,000 |

We had guessed that a cache and a lean miss would do. The last line showed that the misses alone missed both goals, however they were scheduled.

Early hedges fail because the row engine is slower than the stall that they avoid, and one late reply sent every read there; it now takes two in a row. Polling went: it cost each delta 8 of its 48 CPU-seconds.
With every loop always in use, nothing is left to scale, so `LoopCount` and the moving of connections went too.
The rehearsal stays: without it the first delta's p99 was 53 to 65 ms, and with it 2.5 to 7. While it runs, reads flat out have about half their rate.

## Reading the memory copy in place

| Way | Verdict |
| --- | --- |
| The gateway hosts a memory engine | Only that node's shards are local, and its applies and collector come into the gateway. Not built |
| `process_vm_readv` | Keeps huge pages, but takes a system call for each run, and the right to read all of the node's memory. Not built |
| A ring in shared memory | Still needs the node's thread, polling. Not built |
| Mapping the runs | **Taken.** They never change, so a stamp checked after each copy makes a read safe, and the engine never waits for a gateway |

Shared memory gets no huge pages by default, so a memory node with no gateway beside it does not use it. Stages are on the heap, so reads still hop from a large commit to its apply.

The main job once the rehearsal was over, with the real proof and eight spared cores. Each column is one run of ten deltas, on one machine.

| | Not mapped | Mapped | Not mapped | Mapped |
| --- | --- | --- | --- | --- |
| Time stolen by the host | 0% | 0% | 10% | 6% |
| Reads a second flat out (PostgreSQL, with 6 million rows: 465,000) | 241,000 | 429,000 | 122,000 | 335,000 |
| p99 at rest, ms (PostgreSQL: 0.52) | 0.74 | 0.37 | 1.6 | 0.59 |
| p99 in a delta, ms: median, worst | 3.2, 7.0 | **2.9, 7.1** | 34, 55 | 5.6, 26 |
| Reads over 2 ms before, around and after the commit, % | 1.6, 0.7, 0.6 | 0.5, 1.3, 0.9 | | |
| A delta, s: median, worst | 1.63, 1.88 | 1.58, 1.85 | 2.8, 3.1 | 1.7, 2.4 |

**So the goal of 2 ms is still missed**, now from the commit until the apply, where reads still hop.
Holding the loops or the feed to the spared cores, and making the memory node's applies nicer, showed no gain: medians of 3.4 to 7.9 ms against 3.1, in four deltas each, on a host that stole 9%.
The next step is to share the stage's keys, or a filter of them, so that the four fifths of keys that a delta leaves alone need no hop.

On eight cores of a busy machine, 256 connections got 127,000 reads a second and 2,000 got 98,000, which is 77% and not the 90% aimed at.
With 50,000 a second offered on 2,000 connections, p50 was 1.4 ms but p99 220. Those are single runs, with the client on the same cores.

## The cache

It hit about 55% of these reads. It remains for gateways on other machines, for the time before an apply, and for prefixes and indexes.

A filter of each large change's keys would be 12 MB a delta for each gateway, built in the write's path, so keys in use are read again in batches. Small commits carry their rows in the catalog, which tells their keys for nothing.

## Searching a stage

Until the apply, a lookup searches every chunk of its shard. Microseconds for a key in 156,000 rows, with cold caches:

| | Binary search | Starting where the last chunk's ended | And fetching all chunks at once |
| --- | --: | --: | --: |
| Integers in 30 and 120 chunks | 42, 120 | 35, 111 | 25, 76 |
| UUIDs in 30 and 120 chunks | 84, 273 | 54, 202 | 41, 137 |

Keeping each chunk's key offsets at hand gained nothing more.

## Not built

A second path for prepared reads, from bytes to bytes, would remove most of the remaining allocation, but would state every rule of a session twice.
A loop cannot take over a stalled loop's connections, since Netty binds each socket to one thread.
