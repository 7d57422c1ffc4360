# Building a copy on several threads

## The problem

On eight servers [a lost machine kept a delta out of some engines for 41 s](healing-from-every-holder.md#on-real-machines), where the goal is 30. The memory copies came last, after 37 and 41 s, and the others after 20 to 36.
We blamed the one thread that builds a copy, without a profile.

## Options

| Option | Verdict |
| --- | --- |
| Build ranges as runs of their own | New rules for merges and lookups in both families. Not built |
| **Pack batches on other threads, and write them in order on one** | Chosen (`StepsAhead`). The files' formats stay, and a step only computes, so none has to be waited for after a failure |
| The same on the pool for writes | That is sized for all engines applying at once: two threads on those servers, of which the builder is one. Steps have a pool of their own, at the same priority |
| **Fill the memory engine while its file is written** | Chosen. It had read the file back and packed every row again. The copy's size is not known yet, so it evicts nothing: if room runs short it gives up, and is judged as before once it is whole |
| Ten ranges at a time, each half as long | No quicker here, and 10 to 20% more CPU. Dropped |

Applies, merges and small rebuilds pack as before: many copies do those at once.

## Measured

One copy of 5 million of the main job's rows, in one JVM on eight cores, which other work also used. Medians in seconds; the lines with sources are of three builds, and the others of six in two alternating runs.

| Engine | From ready pages: before; after | The building thread's CPU | All CPU | From three sources in that JVM: before; after |
| --- | --- | --- | --- | --- |
| Row | 0.65; 0.60 | 0.52; 0.33 | 0.93; 1.07 | 1.25; 1.09 |
| Memory | 1.69; 0.78 | 1.54; 0.49 | 1.86; 1.23 | 2.08; 1.23 |
| Column | 0.68; 0.49 | 0.51; 0.25 | 0.86; 0.85 | |
| Analytic | 0.69; 0.53 | 0.51; 0.25 | 0.81; 0.95 | 1.14; 1.07 |

The memory engine's two changes were not timed apart. Its saving of CPU can only come from the single pass.

**The guess was right only for the memory engine,** which now takes about as long as the others. For those, the sources' scans are 2 of the 3 CPU-seconds, and the builder's thread is idle most of the time.
If the servers' memory copies gain the same 1.7 times, the delta waits for the other engines, which took up to 36 s. So the goal is probably still missed there, and the scans are next. The run was not repeated.
The same rebuilds on a local cluster gave nothing usable, since the host had ten times too much work.
