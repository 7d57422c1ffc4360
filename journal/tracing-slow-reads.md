# Tracing slow reads

**Problem.** After [the first attempt](reads-beside-a-write.md), reads inside a write still had a p99 of 9 to 10 ms, against a goal of 2, and nobody had traced why.
**The goal is still missed.** Figures are from 32-core virtual machines. "Quick" and "slow" are two hosts a factor of two apart.
Trials used a base of 20 million rows and deltas of 10 million, under 20,000 reads a second. Slow means over 2 ms.

## Method

`perf record -a -k mono -e sched:sched_switch -e sched:sched_waking` ran through the writes. Each cluster of slow reads in pgbench's log
was laid over the threads that were runnable or blocked just then, and over the nodes' `-Xlog:safepoint`. Our first two traces were worthless:
other programs were on the machine, and even the bare server had a p99 of 18 to 64 ms.

Debian's pgbench 15 ignores `PGLOADBALANCEHOSTS`, so the first table and the first trace had all readers on one gateway. We noticed only in the trace.

## Placement alone does nothing

Threads were moved from outside between deltas, in shuffled order. These are medians over the four runs in which the slow host was calm.

| Placement | p99, ms |
| --- | --: |
| As it was | 9.1 |
| Collectors on the spared cores | 9.2 |
| That, and the loader confined (as in all rows below) | 8.7 |
| Spared cores interleaved with the others | 9.6 |
| Lookup threads held to the spared cores | 11.4 |
| The same, and pgbench too | 8.2 |
| Sixteen spared cores | 9.6 |
| `SCHED_IDLE` for bulk threads of row, column and analytic nodes | 8.3 |
| `SCHED_IDLE` for all bulk threads | 11.3 |
| The bare server, beside the write | 5.8 |

The first delta had a p99 of 10 and 12 ms after a rehearsal, and 39 and 51 without, so the rehearsal stays.

Nothing stood out because there were several causes, and each alone made more than 1% of reads slow.

## Causes and changes

| Cause | How it showed | Change |
| --- | --- | --- |
| **Every wake-up is slow** | Loops ran 62% of the time and queued for 21%, about 60 µs a wake-up, mostly behind each other, while half the spared cores idled. We take this for Linux's `SIS_UTIL`, which cuts the search for an idle core short on a busy machine. With 32 connections and reads of 0.8 ms, a hitch of 2 ms took 15 to 25 to drain | Polling |
| **The commit** | 2 to 3% of reads were slow around it. Memory nodes heard of it up to 5 ms late. Lookups then waited on virtual threads, whose carriers queued behind the applies for 5 to 22 ms | `Signal.when`; no gap between a memory node's polls while a large write is open |
| A lock | A lookup loop slept 16 ms after a commit, until an apply thread woke it | `ShardStage.inMemory` takes none. We infer that this was the lock |
| **Collections amid the write** | ZGC began at a fifth of the heap, on "Allocation Rate". Its pauses took up to 135 ms of a delta | A fixed number of collector threads, whose rule begins later. In twelve deltas, every collection was then a lull's |
| Checkpoints in a lull's pauses | Up to 24 ms to reach a safepoint | `WorkGate` |
| **The loader** | pgbench woke behind its threads. 6 to 8% of reads were slow while rows were being sent, and 2 to 3% with the loader confined | `ISOCHRON_SPARED_CORES` |
| A herd at each catalog entry | The leader woke thirteen control threads onto the readers' cores, each for 1 to 3 ms | Those that no read waits for run on the other cores |

Only polling and the loader were measured alone.

## Polling

It had been tried and removed, because it left p99 where it was and cost cores. It left p99 because the other causes remained. The cores are the spared ones,
and `PollingRule` spends them only on a crowded machine. That one signal covers writes, merges, scans and reads flat out, and needs no wiring to any of them.

| | Host | Off | On |
| --- | --- | --- | --- |
| Median read in a write, ms | Quick | 0.55 | 0.2 |
| | Slow | 0.75 | 0.4 |
| p99 in a write, ms, all other changes made | Quick | 2.3, 6.6 | 1.8 to 14, median 4.7 |
| | Slow | 5.1 to 15, median 8 | 4.3 to 17, median 7 |
| The same on a host that stole three cores | Slow | 154 to 721 | 139 to 263 |
| Reads a second flat out | Quick | 178,000 | 306,000 and 333,000; 241,000 with a span of 50 µs |
| A delta, s | Slow | 2.1 | 2.2 |

So it costs a delta about 5%, probably through shared hardware threads. A span of 3 ms did no better than 0.5. Adding loops at 53% busy, in place of 80%, gave 1.9 and 2.0 ms
on the quick host, but nothing on the slow one (4.6 to 87), and was dropped.

## The main job

On a slow, calm host, with a base of 50 million rows, in three alternating runs. `c05cd8d` got only the first six deltas. The runs checked sampled rows after each
delta, and left out the totals. The deltas also have other changes of the same day in them.

| | `c05cd8d` | Now |
| --- | --- | --- |
| p99 in the median window, ms | 23, 21, 31 | 4.8, 4.8, 5.5 |
| p99 in the worst | 172, 24, 72 | **1,238**, 12, 12 |
| p99.9 in the median window | 35, 29, 43 | 13, 9.2, 13 |
| p99.9 in the worst | 189, 80, 83 | 1,244, 19, 33 |
| The worst delta, s | 3.5, 3.0, 3.2 | 3.8, 2.1, 2.1 |
| Reads a second flat out | 73,000, 91,000, 94,000 | 152,000, 156,000, 163,000 |
| Servers' CPU a read at 20,000 a second, µs | 535, 325, 312 | 201, 194, 187 |
| The median read then, ms | 0.48, 0.46, 0.45 | 0.57, 0.56, 0.56 |
| The first load, s | 24, 13, 12 | 17, 17, 17 |

**The stall of 1.2 s is not explained.** From that delta on, all four writes of that run took a second longer to be acknowledged, so we suspect the disk, but kept no trace.

The rehearsal lasts about 12 s beyond the first load, and so overlaps the flat-out reads. In shorter trials that waited for it, they were 2.0 to 2.5 times `c05cd8d`'s.
It takes about 50 s of CPU in each of six nodes, over half of it in compilers. The idle median is probably slower because a probe waits up to 250 µs for company.

## What remains

- The commit still stops reads for 5 to 10 ms. A gateway and a memory node each replay it for 1 to 4 ms, in code that runs too seldom to be compiled, and then each shard's stage is gathered.
  That alone is about 0.5% of a write's reads on the quick host, and 1 to 3% on the slow one.
- pgbench's own threads still wake behind each other and behind control threads. The bare server, beside the same write, has a p99 of 4.1 to 5.6 ms on the slow host.
- A memory node's pauses sometimes still take 30 to 90 ms of a delta. A serving process that does no bulk work would end that. It was not built.
- Machines of under 22 cores do not poll, and were not measured.
