# What the engine nodes spend on a large write

## The problem

The worst of ten deltas took 1.1 to 2.3 times the median, and the aim was 1.2, with half the processor time. **Neither was met.** This is
where the time goes, and what moved it.

All cluster figures are from single runs of the main job on 32 virtual cores, on hosts so slow that 33abd10d took 1.9 to 2.0 s a delta.
Processor time was read from `/proc` for each thread, before and after the ten deltas.

| CPU-seconds a delta, over eight engine nodes | 33abd10d, range of three runs | After, range of three |
| --- | --- | --- |
| Merging and applying | 9.9 to 11.3 | 10.1 to 10.3, on more cores at once |
| Receiving and staging | 2.9 to 4.3 | 3.2 to 3.6 |
| Compiling | 2.5 to 2.7 | 2.5 to 2.7 |
| Checkpoints and merges | 2.6 to 6.6 | 1.7 to 1.8 |

The upper ends are those of a new virtual machine, whose host supplies each page at its first touch.

## The floor

| Limit | Seconds a delta |
| --- | --- |
| Two stages, 0.69 GB, on one disk of 1.5 GB/s | 0.46 |
| All that a delta ever writes, 2.4 GB, which bounds deltas that never pause | 1.6 |
| The same two once the disk throttles to 400 MB/s | 1.7, 6 |
| The four applies, at the 370 ns a row that they take on an idle core, on 24 cores | 0.15 |
| The same as measured with every core busy | 0.42 |

A full machine runs the same code at under half its speed alone, so we take these cores for hardware threads. Sparing 8 of them for reads in place of 12 took a
warm delta from 1.9 s to 1.63, with the same read p99 now that no loop polls; the first of those runs had the busier host. Sparing 4 gave 1.6 s, and doubled the p99.

## Why some deltas are slow

| Which | Cause | Done |
| --- | --- | --- |
| From the seventh, 2.3 to 3.8 s, in three runs of twelve | The disk ran at 390 to 430 MB/s, after about 18 GB in a minute with the first load's | A checkpoint under way now pauses for a commit. The other holders wait longer before they too write a slow stage. Neither shows in the runs: the throttle counts bytes, whenever they are written |
| The last two or three, by up to a quarter | Merges, 10 CPU-seconds a delta | The memory engine's came first, and gained only memory. It now keeps more garbage while half its budget is free, which cut its upkeep from 1.5 CPU-seconds a delta to 0.2 over ten deltas; over twenty it is 1.3 |
| The first, by a quarter | 11 CPU-seconds more. Logs show a long tail of library code reaching the optimizing compiler, and `PackedMerge.next` thrown away at its first oversized window | The merge's loops have a method of their own |

Twenty deltas in a row had a median of 2.0 s and a worst of 2.8. On a disk that throttles, no schedule can make forty alike except by slowing
the first. Holding merges back during applies would flatter ten deltas and cost the twentieth, so it was not done. Forty were not run.

Once all reads stopped for 1.1 s in a throttled delta. No gateway, member or memory node had a safepoint over 18 ms in that run, and the cause was not found.

The first load still takes 11 to 12 s, about 1.4 times a warm delta's time for each row. Thirteen JVMs compile their code meanwhile.

## Pauses

A safepoint waits for every thread that is running Java, and a nice one waits long for a core. Only first responders collected in lulls, they took the gap between
staging and applying for one, and a merge outlasted their patience. Now every node collects right after a burst, and merges and checkpoints wait at a `YieldPoint`.

| Safepoints in ten deltas, two nodes, ms | Before: sum, longest | After |
| --- | --- | --- |
| Memory | 51 to 151, 25 | 9 to 13, 3 |
| Column | 197 to 541, 224 | 6, 1; once 86 |
| Row | 59 to 168, 106 | 4 to 5, 1; once 118 |

The analytic nodes kept one pause of about 55 ms in most runs. We take these for a merge that had not yet reached its yield point, so the collector now waits for that.
G1 and Shenandoah, both with huge pages, saved no processor time, and paused for 40 to 200 ms.

## The loops

Runs of one build differed by half on a busy machine. Two builds in one process, taking turns on one core, agree to 2%.

| Tried, on one shard of the main job | Time over the old | |
| --- | --- | --- |
| Integer keys sorted as numbers; two or four values from each load | Merge 0.89 | Kept |
| That, with a shorter way to hash a word, a smaller file buffer, and spans taken from the values without their NULLs | Row 0.87, analytic 0.86 | Kept |
| All that, and a bitmap of the keys for stamping | Column 0.84 | Kept |
| Short strings of one length scattered as words (the commit "Merge short strings of one length as words") | 1.01 | Removed |
| Loading exactly the next bytes of each packed array into the cache, 64 to 2,048 at a time ("Read ahead in each array of a merge's inputs") | 0.97 to 1.04, with the cache warm or cold | Removed |
| 8 chunks a shard, and 80, in place of 32 | Merge about 0.8, and 1.3 | The gateway's memory sets the number |
| `-XX:FreqInlineSize=120 -XX:InlineSmallCode=1000` | A third less compiling, and code perhaps a tenth slower | Not taken |

We had guessed 0.6. But no step is over a tenth of the whole: a row passes through some eighty loops of about a nanosecond each. In the cluster the gain shows only for the
column-wise engines, at 7 to 10%.

Applying before the commit was not built. A run needs its last row, and the seal that follows takes 0.05 s unless the disk throttles. What could halve the cost is merging once and not four
times, so that holders get chunks that do not overlap and the column-wise engines copy them as they are. Whoever sorts must then hold a whole write before sending any, which puts the disk's 0.46 s after the parsing.
