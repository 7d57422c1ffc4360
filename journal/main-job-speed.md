# Making the main job faster

The goal is half the best peer's time, about 2.4 s for the worst of ten deltas, with a read p99 of 2 ms.
**The time is met and the reads are not.** `docs/performance.md` has the current figures. These are the steps so far, in order.

## Where the processor's time went

async-profiler on the baseline, for 10 million changed rows through one node of each kind, on a busy machine:

| Seconds of CPU in the write pool | Before | After bulk copies and fewer threads |
| --- | --- | --- |
| Row | 7.2 | 4.3 |
| Column | 7.6 | 4.5 |
| Memory | 10.7 | 7.1 |
| Analytic | 6.8 | 3.8 |

We had guessed that the host's merge would cost 100 ns a row. It cost about 350, on each of four holders.
It gathered each value from one of 40 unpacked chunks, which is 480 streams through memory, and tested
each for NULL. `Interleaving` now copies each chunk's range in bulk and shuffles in the cache, and the
tournament swaps by masks. The two changes were made together with the next, so we cannot split the gain.

Eight engine nodes each ran 32 write threads. They now share the cores, at 8 each. That also cut a cold
node's first load of 10 million rows from 45 to 18 s of CPU. We think that threads in code that is still
being profiled fight over its counters, but did not confirm it.

The gateway scattered rows into 64 shards' growing vectors on the stream's own thread. It now sorts each
batch by shard in the pool. That halved the serial part (3.4 to 1.6 s) and saved no CPU in all.

## Collectors

One run each on an idle machine, 20 million rows and four deltas, no readers. Seconds to applied:

| Collector | Deltas 2, 3, 4, 5 | Note |
| --- | --- | --- |
| ZGC | 3.8, 3.9, 4.3, 4.3 | The machine's first run: twice to five times the system time, for first use of memory |
| Shenandoah | 3.3, 3.1, 3.3, 9.8 | |
| Generational Shenandoah | 3.3, 2.9, 3.3, 4.9 | |
| Parallel | 3.3, 3.3, 3.5, 3.3 | |
| ZGC, two threads, smaller pools | 3.1, 2.9, 3.4, 5.9 | |

None is clearly better, and G1 paused for 15 to 90 ms on the busy machine, so ZGC stays. The outliers, and
one load of 800 rows that took 15 s, came with no extra CPU. We take them for the disk: a delta writes 4 GB or
more with its merges, and the catalog's small syncs wait behind that. In other runs the leader was deposed
at such moments.

## Keeping reads quick during a write

50 million rows, five or six deltas, 20,000 reads a second from 32 connections, one run each on an idle machine.
Ranges are over the deltas. Idle, p50 is 0.5 ms and p99 is 1.0 to 1.6.

| Bulk threads are | Delta, s | Read p50, ms | Read p99, ms |
| --- | --- | --- | --- |
| Nicer, with a longer time slice (the host was busy in this run) | 4.2 to 10.4 | 640 to 6,400 | 1,100 to 7,900 |
| The same, and half as many | 3.5 to 5.2 | 1 to 234 | 88 to 556 |
| In the idle scheduling class | 3.4 to 5.2 | 1.7 to 2.7 | 51 to 266 |
| Nicer, and off a quarter of the cores | 3.2 to 4.0 | 3 to 162 | 237 to 519 |
| In the idle class, and off a quarter | 3.5 to 4.2 | 0.9 to 1.5 | 23 to 49 |
| **Nicer, off a third, with two collector threads** | 3.0 to 3.8 | 2.7 to 23 | 170 to 324 |

Thirty-two connections carry 20,000 reads a second only while a read takes under 1.6 ms, so past that the
figures are mostly queueing.

We expected a longer slice to let a waking thread in at once. It did not help, and is gone. Nodes no longer
get a session each, since Linux then shares the processor by session and niceness counts only within a node.

The idle class is clearly best for reads, and we did not take it. Such a thread gets almost nothing while
ordinary ones fill the cores, so readers running flat out could stop all applies, and a starved thread holds
up its whole JVM at the next safepoint. We had no time to test a guard against that, and came back to it below.

## Ten deltas show what five hide

Every comparison above stopped at five or six deltas, to save time. That was a mistake. With ten, timed
alternately against the baseline, the worst delta took 12.7, 14.9 and 18.1 s, and the baseline's 5.8, 15.7 and
17.3: **no gain on the number that matters**. The medians are no better either (3.7 to 4.2 s against 3.4 to
3.7), though the cluster now serves twelve times the reads, which take about seven cores.

The long deltas come from the sixth on, which is when the row and memory engines merge all their runs.
The time goes before the acknowledgement, and in several of them reads were quicker than in any other
delta (p50 0.5 ms), so the cores were idle. That points to the disk. The file system had no journal and
discards freed blocks, so it may be the deleting and not the writing.

## It was the disk's throttle

Sampling the disk twice a second settled it, and both guesses were wrong. The virtual disk takes about 20 GB at
1.5 to 2 GB/s, and then exactly 400 MB/s for ten or twenty seconds. With its queue full of engine files, a 100-byte
sync took up to 1.1 s, the catalog lost its leader, and a write makes about twenty catalog entries in series.
[write-bursts.md](write-bursts.md) has the cure. The worst of ten fell from 20.3 s to 5.0 s in the next full run.

## Less work for each row

CPU seconds in the write pools for one delta, from async-profiler on an otherwise idle machine, one run each:

| | Before | After | What changed |
| --- | --- | --- | --- |
| Gateways | 11.2 | 9.7 | Reused vectors; split in the task that parsed; packed a column at a time |
| Row | 6.7 | 4.8 | `PackedMerge`, and no system call for each write |
| Column | 6.9 | 5.7 | The same |
| Memory | 10.5 | 7.6 | The same, and huge pages |
| Analytic | 6.1 | 4.1 | The same |

We expected to halve each, by counting passes. With every core busy these machines run the same code at little more than
half its speed alone, and the profiles are now flat. The larger gain was in garbage: a gateway's safepoints fell from 304 a
run to about 80, and its allocation stalls from 321 to none. Part of that garbage was a mistake: messages of just over 4 MB
never fitted the pool of 4 MB frames.

## Sorting in the gateway or in each holder

Commit `c69163f` has both, and `d1336ca` removes the second. One run each, 12 million rows and three deltas, ten reads a second:

| | Gateway (kept) | Each holder |
| --- | --- | --- |
| Acknowledged, s | 1.26, 1.08, 0.99 | 1.13, 0.99, 1.01 |
| Applied, s | 2.34, 1.98, 1.92 | 3.44, 3.11, 3.12 |
| CPU a delta, gateways | 13.5 s | 13.0 s |
| CPU a delta, engine nodes | 29.2 s | 57.5 s |
| Slowest read | 24 ms | 1.9 s |

Sorting a chunk costs the gateway almost nothing, since it has to move the rows anyway. Unsorted chunks make four holders
each gather 20 MB at random, and leave the stage with no index, so lookups wait for the apply. The holders' version was
the plain one, with none of `PackedMerge`'s care; we doubt that care would close a gap of two.

## Reads, again

Three deltas each, one run, on hosts whose own load varied a great deal. Read p50 and p99 in ms, over the deltas:

| | p50 | p99 |
| --- | --- | --- |
| Idle class, no core spared | 1,900 to 9,400 | 3,700 to 10,000 |
| Idle class, 8 of 32 spared | 1.3 to 3.8 | 34 to 113 |
| Idle class, 11 spared | 1.0 to 1.3 | 14 to 50 |
| Idle class, 14 spared | 0.8 to 1.0 | 16 to 110 |
| 16 connections to a loop before using the next | 2,500 to 3,200 | 2,900 to 3,500 |
| 32 to a loop, polling for 400 µs before sleeping | 930 to 2,400 | 2,000 to 3,400 |
| 8 to a loop, polling for 60 µs | 430 to 850 | 890 to 1,400 |

We now spare 12. Sparing more made no delta slower that we could see. The last three rows are commit `cb5d3f1`, removed by
`64f0c07`. Fewer loops did halve the nine cores that 20,000 reads a second cost, but such a loop has no slack for a COPY or a
slow core.

The idle class needed two guards (`IdleClass`). The first only watched for starved threads, and tests on a machine at a load
of 500 then saw copies take minutes to open. We found two holes by reading, without reproducing that: a thread inherits the class
of the one that starts it, and the watcher cannot run during the safepoint that a starved thread holds up. The class is now
entered only while the spared cores have idle time, and new threads are taken out of it. The figures predate that change.

Scans left the idle class again, because totals asked after a burst shared the cores equally with 32 merging threads. It did
not help much: they still take two to three times what they take later.

## What else did not help

- Generational Shenandoah with huge pages: no less CPU.
- Compiling untaken branches (`-XX:PerMethodTrapLimit=0`), against the slow first delta: 3.3 s with it and without.
- Sixteen segments of a COPY in flight, in place of eight.
- Letting two holders sync first. Acknowledgement went from about 1.5 s to 1.4, which is within the noise. We kept it because it
  halves the bytes that a commit waits for on a slow shared disk.

## What is left, in the order we would try it

A warm delta is now 0.18 s to start the loader, 1.05 s to parse and ship, 0.04 s to seal and commit, and 1.3 s to apply.

1. **The first delta** takes 0.8 s more than the rest. The first load has no NULLs, deletes or replaced rows, so that code is
   cold. A node could apply a few made-up deltas as it starts.
2. **Reads take nine cores**, mostly in the kernel, and six of their ten messages are the probe's. With no readers a delta takes 1.95 s.
3. **Safepoints** still stop a gateway about eight times a delta, for 6 ms on average, and once stopped a memory node for 0.9 s.
   Only a JVM that serves reads and does no bulk work would be rid of them.
4. **COPY shares the readers' event loops.**
5. **The memory engine writes the row engine's files**, 80 bytes a row where packed columns take 34.

## `edad46b7` against `c05cd8d`

The steps between them have their own entries; [reads-beside-a-write.md](reads-beside-a-write.md) has the read path's. All runs, in order, on one 32-core virtual machine.
The last was cut before its checks and a third of `edad46b7` was not begun, for lack of time. The others passed all 44 checks. Neither `baseline` nor a peer was run again.

| Commit | Applied, s | Read p99, ms | Read p99.9, ms |
| --- | --- | --- | --- |
| `c05cd8d` | 3.87 2.90 2.95 2.89 2.91 2.61 2.56 2.57 3.48 3.92 | 39 24 17 16 10 9 16 10 11 11 | 58 31 27 38 16 15 29 16 17 44 |
| `edad46b7` | 2.28 1.98 1.84 1.90 2.04 2.10 1.90 2.08 2.27 2.19 | 13 12 7 17 9 13 10 9 5 6 | 17 16 11 25 14 18 14 13 8 10 |
| `c05cd8d` | 3.56 3.03 3.08 2.88 2.76 3.14 2.95 2.79 2.86 2.67 | 52 23 15 12 11 16 14 10 10 12 | 61 59 21 25 17 21 20 15 25 18 |
| `edad46b7` | 2.16 2.03 1.89 2.04 2.05 2.12 2.12 2.15 2.05 2.12 | 9 9 8 14 14 9 11 8 7 7 | 13 14 13 26 23 13 15 11 11 12 |
| `c05cd8d` | 3.59 3.04 2.85 2.98 2.88 2.96 2.87 2.76 3.26 2.61 | 33 13 26 11 15 17 15 12 23 25 | 41 17 34 20 25 25 24 25 55 34 |

Two things got worse. The median read takes 0.1 to 0.2 ms longer, probably from waiting for a shared probe. The first load, begun as the cluster starts, takes 21 s where it mostly took 15;
we suspect the warm-ups that run then.

An earlier attempt, with `ca3c21c1`, met a starved host, whose virtual processors waited 870 to 2,370 s a run. Two runs of `c05cd8d` did not end in 330 s, and their files then filled the disk for the last three runs.
The one run of `ca3c21c1` that ended passed its checks, with deltas of 3.8 to 4.9 s. It served only 13,000 reads a second flat out, so readers at 20,000 fell behind for good.
