# Reads during a write, on separate machines

## The problem

On four machines of six cores, with TLS and 10 Gbit/s links, reads had a p99 of 0.4 to 2.3 s inside each delta, against a goal of 2 ms. The machines are namespaces of one 32-core host.
Thirty-two connections carry 20,000 reads a second only while a read takes under 1.6 ms on average, so figures like that are a queue that has run away.

All trials had a base of 20 or 30 million rows, four or five deltas of 10 million, and checked the last version's totals on every engine. **Each ran once**, and hosts differ, so only large gaps mean anything.
The first run on a new host is the slowest, by up to a half.

## The ledger at 878c1505

CPU-seconds for one delta of 5.3 s, from `/proc` for each thread, with one core spared.

| Work | CPU-seconds |
| --- | --: |
| Read loops: gateways, members, memory nodes | 21, 5, 4 |
| Parsing, packing, merging and applying | 19 |
| Compilers, in 23 JVMs | 16 |
| Sockets and TLS for rows | 8 |
| Virtual threads, syncs, collectors, control | 14 |
| The loader, on its own cores | 14 |

Safepoints took 20 to 30 ms of a delta in all gateways together, so they were not the cause. The gateways' loops spent 15 s waiting for a core.

A read costs about 60 µs for each thread that it wakes, whatever that thread then does. Half of it is in the kernel, and two fifths of that are waking and switching.

## What was tried

The reads' p99 is given for each delta. Unless a row says otherwise, the loader sent text, TLS was BoringSSL, and a member on the gateway's machine answered by its beacon.

| Bulk threads | Spared cores | Gateway loops | p99, ms | Deltas, s |
| --- | --: | --: | --- | --- |
| As released: JDK's TLS, two probes, a packing loader | 0 | 3 | 2,346, 1,504, 867, 750, 463 | 5.5 to 8.6 |
| The same | 1 | 3 | 1,228, 595, 491, 424, 371 | 4.2 to 6.9 |
| Nicer by 5 to 19, with the JDK's TLS and a packing loader | 0 | 1 | 1,750, 938, 582, 449 | 6.0 to 10.4 |
| Nicer, and lookups held to the spared core | 1 | 1 | Never caught up | 4.6 to 7.9 |
| Nicer, with a rehearsal, as in all rows below | 0 | 2 | 497, 299, 207, 138 | 4.2 to 5.8 |
| Nicer | 1 | 2 | 426, 262, 117, 333 | 4.1 to 4.9 |
| As released, and probes at least 0.3 ms apart | 2 | 1 | 24, 20, 19, 26 | 3.7 to 5.5 |
| **Idle class** | 0 | 2 | 4.9, 4.0, 4.5, 4.5 | 4.8 to 6.3 |
| Idle class, and probes 0.3 ms apart | 1 | 1 | 21, 2.7, 2.8, 2.2 | 3.9 to 5.4 |

We expected niceness to do. It did not: the loops still waited for a core 25 to 55% of the time, and 1 to 7% in the idle class. Our reading, not traced, is that a loop which uses half a core has often had more than its share, so
Linux lets the nicer thread run on until the next 4 ms tick. It also looks for a core with only idle threads as it would for an empty one.

Generational Shenandoah in huge pages made parsing and applying two to three times dearer, and was dropped.

## With the real mechanism

One core spared, the idle class with its watcher, and the mended loader in the last four rows.

| TLS | Rehearsal | Loops | Carriers | p99, ms | Deltas, s | Flat out |
| --- | --- | --: | --- | --- | --- | --: |
| JDK | No | 2 | Ordinary | 1,004, 22, 3.7, 14 | 6.5 to 9.0 | 77,000 |
| BoringSSL | No | 2 | Ordinary | 56, 5.8, 4.7, 3.3 | 5.6 to 8.6 | 83,000 |
| BoringSSL | Yes | 2 | Idle | 5.3, 2.6, 3.7, 6.6 | 5.7 to 7.6, on a new host | 65,000 |
| BoringSSL | Yes | 1 | Idle | 6.2, 2.2, 4.4, 2.8 | 3.7 to 4.7 | 69,000 |
| BoringSSL | Yes | 1 | Ordinary | 22, 3.5, 3.9, 3.7 | 3.9 to 6.0 | 43,000 |
| **BoringSSL** | **Yes** | **2** | **Ordinary** | 4.5, 3.3, 2.9, 2.9 | 4.2 to 6.5 | 61,000 |

- **BoringSSL** by itself took the gateways' time for rows from 4.9 CPU-seconds to 3.5, and the members' collections from 23 to 8.
- **The rehearsal** by itself is what keeps the first delta's reads near the others'. It may still have run during the flat-out reads.
- **One loop** costs 240 µs a read where two cost 300, and so shortens a delta. But the busiest was 85% full, and a little more would run away again.
- **Carriers** stay ordinary, since small statements run on them. What that is worth was not measured.
- Pacing probes was not kept: it saved a tenth of the packets, and would slow a lone client.

## Starvation

[An earlier idle class](reads-beside-a-write.md) was dropped since other programs could starve it. Now a watcher takes all threads out once one has wanted a core for 0.4 s and had none. A safepoint stops that watcher too,
which stalled a JVM for up to 9 s beside busy programs; a child process then does it (`StallGuard`), and the worst stall was 0.8 s. With a tick of 0.2 s, cold nodes left the class amid a delta for no good reason.

## The result

Three full runs, in turn with 878c1505, are in [Performance](../docs/performance.md#on-separate-machines). The worst window's p99 went from 1.2 to 1.6 s to 4.6 to 6.6 ms, and the worst delta from 7.3 to 7.6 s to 5.9 to 6.1.
That includes the loader's changes and the probe's. The slowest deltas are the first, which is cold, and the tenth, by when merges have begun. The first load and the totals right after the tenth delta were slower in two pairs of three.
We suspect the rehearsal for the one, and for the other that scans no longer rank above merges. One host was not timed again.

The fault test's clients and checker ran for 75 s on three such machines, beside four kills, a pause and eight busy programs on one machine's cores, and passed. Its own clusters are local, and do not use the idle class.

## What was left

[The next table](where-the-time-goes.md) takes up the first two points.

- **The reads take a quarter of the cores,** and bulk work now has only the rest. Fewer wake-ups are the way to both goals: loops that are added only under load, the proof travelling with the lookup, and a cache that outlives a large write.
- **Compilers take 11 to 13 CPU-seconds of each delta.** One process for a machine's row, column and analytic engines should save half.
- The leader answers every probe, on half a core.
- Nodes in control groups or sessions of their own, as under systemd, were not measured. Nor was leaving the class without root.
- The pacer still allows a queue of 40 ms. These links have no delay, and it did not show.
