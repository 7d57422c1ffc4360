# What still makes one delta in ten slow

## The problem

The median delta took 1.7 to 1.9 s, and the worst of ten 2.0 to 4.1. The aim was 2.0 s in every run, and 1.2 times the median.
**It is met only while the host does not take the cores, throttle the disk or have to supply fresh memory.**

Up to the result, all figures are from the main job on 32 virtual cores, with its idle time before the deltas cut from 30 s to between 11 and 18. Each variant ran once, so its times tell little.
We judged by processor time instead, read from `/proc` for each thread after each delta, and by the busy cores and the disk's rate every 25 ms.

## Where a usual delta goes

| Phase | Seconds | Busy cores, with the readers' four |
| --- | --: | --: |
| The loader starts, logs in and opens | 0.22 | 5 to 10 |
| Parse, pack, send and stage | 0.80 | 26, and 16 to 22 in the last tenth |
| Seal and commit | 0.04 | |
| Apply | 0.60 | 27 |

| Work | CPU-seconds |
| --- | --: |
| Merging and applying, four times | 9.7 |
| Parsing, dealing and packing | 5.4 |
| Compiling, in all nodes | 4 to 7, and 8 to 11 in the first |
| The gateways' sockets and copies | 2.8 |
| Hashing, writing and syncing stages | 2.0 |
| The holders' sockets | 1.4 |
| Collecting garbage | 1.0 |
| Checkpoints and merges | 0.4, rising to 7 in the tenth |

The floor on these cores is 0.9 s: the first two rows on 24 cores, and the serial 0.26 s. We are at 1.9 times that. On a disk held to 400 MB/s, the two stages alone
take 1.7 s, and the floor is 2.4 s. Such a delta takes 2.9.

## The causes of a slow one

| Cause | Seen as | Done |
| --- | --- | --- |
| The loader had no ahead-of-time cache. Its recording was killed when a build step ended, and was never tried again | Rows began to flow at 0.33 s and not 0.22, in every load of that build | A killed try is made again |
| Chunks and keys shared the compiled XXH3, which is thrown away at a key of a new length, as when the scrub first runs | Staging took 3.5 to 8 CPU-seconds and not 2, in about one delta of six | Chunks use the library's streaming form, which has the same result. None of the next 92 deltas took over 3.6, or over 2.4 on used memory |
| The host throttles the disk, for 12 to 36 s. It began after 17 GB in under a minute twice, and after 27 to 29 GB twice | 2.9 to 3.2 s | Fewer bytes, below. A first load and ten deltas' stages alone are 18 GB, so it can still happen |
| A new virtual machine gets each page from its host at the first touch, and merges touch the most | 4.1 s, with 25 CPU-seconds of merges | A merge begins between two writes. The next first run had a worst of 2.5 s |

## Fewer bytes, and later

Checkpoints kept a pace in proportion to their backlog, so ten deltas wrote 4.5 GB of them beside 7.2 GB of stages. The pace now follows the backlog's cube, which makes that 2.1 GB.
By itself this only puts work off: 239 bytes a changed row until quiet, against 238. The backlog at which checkpoints keep up is the same, and so is the rate of deltas that never pause.

But a file that has not been checkpointed can be merged without ever being written. In a lull a copy now does a due merge first: **227 to 229 bytes**, in four runs.

A merge waits up to 10 s for a gap between writes. It does not pause once begun, since an apply may need the room or the lock that it holds. This too puts some work past the tenth delta.
The time until quiet was 12 to 24 s against 27, mostly set by the throttle. Longer runs of deltas were not timed again.

## Tried

| Change | By itself | |
| --- | --- | --- |
| A frame borrows its chunks, in place of a copy for each holder | 0.2 CPU-seconds, and no frames to grow, which were a sixth of a gateway's allocation | Kept |
| Messages of 640 KiB within a machine, in place of 256 | Nothing: the cost is for each byte | |
| Netty keeps buffers of 512 KiB for each thread | Nothing | |
| Ten times the calls before the optimizing compiler, in all nodes | 4 CPU-seconds less compiling and 3 more running. Read p99 rose from 4 ms to 12 | |
| The same in engine nodes only | 2.5 less and 1.6 more. No quicker | |
| Less inlining in engine nodes | 2 less and 1 more | |
| The optimizing compiler at niceness 19 | Nothing | In the commit "Try nicer compilers, and four ways to quicker small commits" |
| That, and allowed on the spared cores | 0.08 s, but read p99 rose from 2.2 ms to 2.7 | The same |
| No flushing of compiled code; AVX2 in place of AVX-512; the parallel collector in huge pages | Nothing | |

We had guessed that the compilers keep working because code is thrown away. Logs show mostly first compilations: what runs once for each message or chunk reaches 5,000 calls only after several deltas.

## Not built

| Design | Why not |
| --- | --- |
| Applying while the stage is still being synced | It would hide 0.04 s usually, and up to 0.6 when throttled, which still misses 2.0 s. An engine needs the delta's number, which any other commit would change, and the commit would wait for cores that the applies have filled |
| Merging once | At most 3.6 CPU-seconds, less a second packing and sending. No byte could then go to disk before the last row was parsed |
| Compressing stages | Zstandard takes 36 bytes a row to 32 |
| Three parts and a parity in place of two stages | 48 bytes for 72, but no holder could apply from its own disk, and every way of healing would change |
| Stages written past the page cache | About 1 CPU-second. Each message would wait for the disk |

## The result

The whole job, with its 30 s of idle time, alternating on a busy host. Between the two commits lie these changes and many others.

| | 92b335b8 | c41ff39c |
| --- | --- | --- |
| Median, s | 1.93, 2.36, 1.62 | 1.78, 1.89, 1.55 |
| Worst of ten, s | 2.33, 4.75, 1.77 | 1.95, 3.22, 3.66 |
| Time taken by the host, % | 10, 6, 2 | 3, 9, 3 |

**These runs show no gain in the worst of ten**, and one in the median that is within the noise. The last run's three slow deltas at its end look like the throttle, though the disk was not sampled.

Logs also showed every engine node throwing its compiled merge away at the first window in which a chunk has no value. The warm-up now has such a chunk. That was not timed by itself.

## One gzip file

One core inflates 140 to 200 MB of such CSV a second, a seventh of what the gateways take. A deflate block can be found by trying each bit, but it may copy from the 32 KiB before it.
`DeflateRange` inflates a megabyte twice with the JDK's own inflater, after two made-up windows, and the bytes that differ say where they were copied from. Only each part's last 32 KiB are resolved in series.
A decoder of our own could do it in one pass, at the price of keeping one. The loader's processor time goes from 3.2 s to 5.7 for 390 MB, so only a file that is most of its load is read so.
Ten million rows took 3.1 and 2.7 s, against 5.1 twice for the old loader on the same cluster. That is the time of any single COPY stream: psql takes 2.7 to 2.9, and plain CSV in eight streams 1.1.
Cutting the inflated rows into several streams is the next step.

A fifth of a Parquet load's own time is page faults in its new heap. Huge pages made its system time 2.1 to 2.8 s, against 1.2 to 1.4, and were not taken.
