# Checkpoints and merges beside large writes

## The problem

Ten deltas wrote 14 GB of stages, 22 GB of engine files and 12 GB or more of merges. The disk throttles after about
20 GB (`main-job-speed.md`), so from the sixth or seventh delta some commit waited 8 to 18 s. Only the stages have to be
on disk for a commit.

## Putting the work off

One run each of ten deltas, on idle machines of one kind.

| | Worst of ten | |
| --- | --- | --- |
| As it was | 20.3 s | |
| Put off checkpoints and merges until a lull of 1 s | 20.4 s | The quicker engines saw a lull in every delta. Besides, the system writes dirty pages out by itself past about 10 GB. |
| A lull of 4 s, and engines hold new files in memory | 5.0 s | Until the last two deltas, the disk saw only stages. |
| The same, with memory made ready ahead and more cores spared | 3.4 to 3.8 s | Three runs |

That was c05cd8d. It put work off for at least ten applies, the benchmark's length, and removed none. Over forty deltas the time of one
doubled at the seventeenth, when every copy caught up. Priorities for the disk were not tried: the queue that hurts is in the host.

## Pacing it

The first pacer ran one checkpoint at a time in every gap between commits, and one merge. These runs alternated with c05cd8d on one quiet
machine of 32 cores, in a slow hour, under 20,000 reads a second, one run each. The new build also has the packed rows, the quicker parser
and stages on two disks. Its runs waited 4 to 20 times as long for the host's cores.

| | c05cd8d | Every gap | The same without `WriteBackDisk` |
| --- | --- | --- | --- |
| Ten deltas of 10 million rows: median and worst, s | 3.67, 9.88 | 2.91, 3.57 | |
| Bytes written a changed row | 668 | 237 | |
| From the last until quiet, s | 46 | 17 | |
| Totals right after the last, against later | 1.4 to 4.1 | 2.0 to 2.4 | |
| A report at the latest delta, s | 0.33 to 0.36 | 0.28 to 0.35 | |
| Forty of 2.5 million: median and worst, s | 1.5, 3.09 | 1.02, 1.63 | 1.04, 1.46 |
| Bytes written a changed row | 673 | 325 | 326 |
| From the first until quiet, s | 90 | 67 | 65 |
| Median of the deltas' read p99, ms | 10 | 17 | 120 |

Filling every gap was a mistake. The first five commits took 1.2 to 1.8 s and the next five 2.4 to 2.9 s, from the point at which 20 GB had
been written: a throttled disk charges a commit for what was written before it, and not only beside it. So the pace now follows the backlog.
For each byte applied, checkpoints may take up backlog / 0.6 of a byte, where 1 is the bound of 3 GiB of stage a node. The load rises smoothly
until they keep up, for any number of deltas. Work that has waited 30 s no longer gives way, and past the bound gateways are told to pause.
The table above is from before this change, which has not been timed beside it.

`WriteBackDisk` does not make forty deltas quicker. It stays because reads were seven times slower without it, in one noisy run, and
because without it the system decides when engines' files are written, and no pace would hold.

Totals right after a delta miss their aim of 1.5 times. They run under the readers, which the later ones do not, and are the first large
scans that the compiler sees. We did not separate those causes.

## Fresh memory

The same job took 4.4 s a delta on a new virtual machine and 2.7 s when run again there, with 20 s more system time. The host
gives a page to the guest at its first touch. So the memory engine and the write-back pool take memory ahead, during upkeep, in
huge pages, and from C so that no safepoint waits for a fault. Synced stages are dropped from the page cache, so the next rows use
the same pages. The price is a larger resident size, within each node's share.
