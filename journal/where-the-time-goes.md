# Where the main job's time goes

The job is ten deltas of 10 million rows into a table of 50 million, under 20,000 point reads a second. It ran on four simulated machines of six cores, with TLS and 10 Gbit/s links; they are namespaces of one
32-core host, and share its disk. [Real machines](where-the-time-goes-on-real-machines.md) have a table of their own.

Phases come from the nodes' milestones (`ISOCHRON_TIMELINE`). Cores, links and the disk were sampled from `/proc` every 50 ms, and each thread's time before and after each delta. Every run checked the last version's totals on all four engines.
"Before" is f3137fde. "After" has the changes below, the [proof with the lookup](votes-with-lookups.md) and [results in the log](logging-results.md). **Each column is one run, on a host of its own.** Three runs before had medians of 4.0, 4.2 and 4.9 s, and two after 3.0 and 3.9; the slowest were each a host's first.
Later alternating pairs are in [Performance](../docs/performance.md#on-separate-machines).

## The limit

| Step | Least time, s | How it was counted |
| --- | --: | --- |
| Sending | 0.89 | 1.04 GB of text over the loader's link. Parsing and TLS need 6 CPU-seconds and the two synced stages 0.7 s of this disk, and both fit beside it |
| Applying | 0.27 | No engine can begin before the last row. Four need about 0.6 µs a row, on the 22 cores that two bare message pairs a read would leave |
| **A delta** | **1.2** | |

The floors for each row are estimates from bare rates, made at 878c1505.

## The table

| | Before | After |
| --- | --- | --- |
| A delta: median, worst, s | 4.2, 5.5 | 3.0, 4.1 |
| The worst over the limit | 4.6 | 3.4 |
| Reads: median; p99 in the median and the worst delta, ms | 0.7; 3.2, 5.7 | 0.7; 3.8, 5.3 |

Seconds from the loader's launch until half, 90% and all of the nodes had finished a phase, as medians over the deltas. There are 4 gateways and 16 engine nodes.

| Phase | Before | After |
| --- | --- | --- |
| The first rows are parsed | 0.59 | 0.64, for a flush that is 2.7 times as large |
| Parsed, by gateways | 2.34, 2.64, 2.64 | 1.71, 1.92, 1.92 |
| Received | 2.68, 2.69, 2.69 | 1.99, 1.99, 2.05 |
| Sealed | 2.75, 2.76, 2.76 | 2.14, 2.14, 2.14 |
| Committed | 2.77 | 2.16 |
| Applied | 3.83, 4.14, 4.18 | 2.93, 3.00, 3.02 |

The share of the 24 server cores' time, in percent, up to the 90%. "In the kernel" is mostly sending, for reads as well as rows.

| | Computing | In the kernel | Idle, with a wait for the disk | Idle | Busiest machine's link | Disk busy |
| --- | --: | --: | --: | --: | --: | --: |
| Before: until the first rows | 37 | 16 | 14 | 32 | 5 | |
| Until the commit | 54 | 24 | 1 | 21 | 20 | |
| Until 90% have applied | 66 | 20 | 0 | 14 | 1 | |
| After: until the first rows | 36 | 15 | 7 | 42 | 9 | 43 |
| Until the commit | 55 | 24 | 10 | 11 | 24 | 62 |
| Until 90% have applied | 75 | 20 | 1 | 4 | 0 | 65 |

| CPU-seconds a delta | Before | After |
| --- | --: | --: |
| Loops, for reads | 28, estimated: they were counted with the next | 20.3 |
| Sockets and TLS for rows | 6 | 5.6 |
| Parsing and packing; applying | 5.5; 13.4 | 5.4; 10.0 |
| The optimizing compiler | 8.4 | 4.6 |
| Checkpoints and merges | 4.1 | 3.6 |
| Virtual threads, syncs, control, collectors and the rest | 15 | 13 |
| **All** | **81** | **63** |

**Why the last were last.** The tail after the 90% is under 0.1 s. Before, the last node was on one machine in seven deltas of ten; we take that for the catalog leader's, which answered every probe. Now it is in six, by hundredths of a second.
The slowest deltas are the seventh to the tenth. Checkpoints have waited their 30 s by then and no longer give way, merges begin, and the commit comes up to a second later.

So the machines waited at first, and are now mostly busy.

## What was tried

One run each unless it says otherwise, with tables of 20 to 50 million rows. Equal runs differ by a tenth, and the first on a new host by a third, so times only rank. CPU-seconds are steadier.

| Change, by itself | Result | Kept |
| --- | --- | --- |
| Less inlining (`FreqInlineSize=120`, `InlineSmallCode=1200`, `MaxInlineLevel=8`) | Compiler 8.4 to 4.6 CPU-seconds; work on rows 18.9 to 18.7. A recording showed that most compiling is of lukewarm code that has just reached 5,000 calls | Yes |
| Ten times the calls before optimizing | Compiler 8.4 to 6.3, and virtual threads and control 1.9 more | No |
| That and the parallel collector for engines with files | 1.7 CPU-seconds less; no quicker | No |
| No spared core under the idle class | Idle time in the apply 12% to 8%; p99 2.8 to 3.8 ms against 3.0 to 6.0. The loops had hardly used that core | Yes |
| Bulk loops in the ordinary class | COPY streams starved for 2 of their 19 seconds in place of 15, and the commit came 0.4 s sooner. But p99 was 4.3 to 5.7 against 3.0 to 4.1 | No |
| Three bulk loops for a gateway, in the idle class, with no pacing | Commit at 2.25 s against 2.68; p99 3.4 to 3.8 against 2.7 to 3.2, first deltas aside | The loops |
| No pacing | With one loop, nothing. With three, 1.2 CPU-seconds of echoes and about 0.2 s to the commit; with no window either, a p99 of up to 11 ms | No |
| Time slices of 1 ms for bulk work | Nothing | No |
| A first flush of 32 MB, not 12 | Applying 13.1 to 10.0 CPU-seconds, since a shard has fewer chunks to merge; the apply 1.2 s to 0.86 | Yes |
| Messages of 512 KB, not 256 | No quicker; p99 in the staging 5.4 ms against 4.5 | No |
| Holding files back on nodes with `memory_mb` too | Median 3.0 s against 3.3, **worst 4.1 against 4.2**. Without it the seventh delta met the kernel's own flood of writes; with it, the last four meet overdue checkpoints | Yes, since the pace then holds |
| A join in the rehearsal | The first load through a gateway was planned in 55 ms, not 400 | Yes |
| A rehearsal whose readers slow down | No gain seen: it was still running 50 s after the start, and so inflates the CPU of a read at rest | Yes, as a bound |
| More loops for reads | p99 3.5 against 3.8, for 9 CPU-seconds and 0.7 s a delta | No |
| Real-time priority for those loops | Their wait for a core fell from 2.0 s a delta to 0.5, and p99 did not. That host lost 2% of its time; five further runs lost 10 to 28%, and show only that reads then fall behind by seconds | No |

We first guessed that the pacer held the rows back. It was the gateway's one bulk loop: it ran for 0.85 s of a delta, and waited for a core for the rest, though a fifth of the cores' time went unused.
Our reading is that Linux does not move an idle-class thread off a core that a read loop keeps busy.

## In alternating pairs

At 958401c5 the worst deltas took 4.5, 3.1 and 3.4 s, against 7.1, 7.1 and 6.0 at 878c1505. **The reads paid for some of it.** Their p99 in the median delta was 4.3 to 4.8 ms and in the worst 6.0 to 10.7, where f3137fde had about 3 and 4.6 to 6.6 on another host.
The two were not paired. Two of the three runs also were not quiet 15 s after the last delta, where 878c1505 was after 9 to 13 s: quicker deltas leave more upkeep behind.

On one host, in three more pairs, the median delta took 1.55, 1.56 and 1.53 s against 2.29, 1.70 and 1.60, and the worst 1.9, 2.7 and 1.9 against 2.7, 2.0 and 2.0. The worst p99 was 3.4, 1.7 and 1.9 ms against 5.1, 2.0 and 1.6.
Flat out, reads were 7 and 9% slower in the two calm pairs, and one run took 43 s to become quiet in place of about 22. The first run of 878c1505 lost 1% of its time to the host.

## What stands in the way

- **The reads take 6.7 of the 24 cores.** A read is four packets, and a loop that is woken costs about 60 µs. Only fewer packets would change that: leases, or holding reads back to share one.
- **The loader's start is 0.35 to 0.45 s,** of which the JVM has 0.1 and the login under TLS 0.15 to 0.2.
- **The remaining 43 CPU-seconds are spread thin.** No method has over 11% of its threads' time, and the floor is 12.
- **One disk of about 1 GB/s serves all four machines.** Deltas that follow each other write over 2 GB each once checkpoints keep pace, so on this host they cannot come quicker than one in 2 s.
- **The reads' p99 is not safepoints,** which took 60 to 140 ms in all gateways over ten deltas. One read in a hundred is served in over 2.4 ms even while 40% of the cores are idle, and 3.5 ms while rows flow. Waiting behind
  its own connection adds up to 1 ms. The loops' wait for a core does not explain the 2.4, and the rest is not traced.

## With cores of their own for the reads

[That change](cores-of-their-own.md) explains the reads' tail. These are single runs of the same job on two hosts, at about 8743df92, with the change switched off in the first. The second lost 1 to 3% of its time.

| | Without | With |
| --- | --- | --- |
| First rows parsed; half and all of the gateways have parsed, s | 0.66; 1.82, 2.01 | 0.79; 2.12, 2.52 |
| Committed | 2.22 | 2.71 |
| Half, 90% and all of the engine nodes have applied | 3.16, 3.26, 3.27 | 3.54, 3.96, 3.97 |
| The worst delta, and over the limit of 1.2 s | 4.3, 3.6 times | 4.8, 4.0 times |
| Cores idle or waiting for the disk: at the start, until the commit, in the apply, % | 54, 19, 7 | 30, 14, 8 |
| CPU-seconds: loops for reads, polling included | 21.1 | 40.5 |
| Parsing, packing and applying | 15.8 | 15.7 |
| Sockets and TLS for rows; stages' writes | 5.6; 2.5 | 5.6; 2.4 |
| Virtual threads; control and timers | 4.1; 3.7 | 4.1; 3.9 |
| Compilers; collectors | 5.8; 1.9 | 5.8; 2.6 |
| Checkpoints and merges: the mean, and in the tenth delta | 3.5, 16 | 3.9, 11 |

The 44 CPU-seconds beside the reads need 2.75 s of the 16 cores that are left, so the write is bound by CPU, and only a third of that is work on rows. One machine was the last in seven deltas of ten;
we suspect that a gateway's second loop takes more of its cores. The slowest deltas are the first, which still compiles, and the last two, when merges begin.
