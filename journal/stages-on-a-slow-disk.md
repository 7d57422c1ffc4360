# Large stages on a slow disk

## The problem

The last deltas of ten sometimes stall for a second before their acknowledgement. **The cause is known, and it is not removed.**

We sampled the disk every 25 ms through the main job at e2aff47f, on 32 cores. One run's deltas all took 1.45 to 1.60 s. The next had seven such, and then 2.06, 2.39 and 2.76.
In the slowest the disk ran at a flat 400 MB/s, where it otherwise takes 1,000 and more, and as few as three cores were busy. Two stages are 720 MB, so the floor is then 0.3 s to the first
byte, 1.8 s of disk and 0.6 s to apply: 2.7 s. Checkpoints do not explain it, since the quick run wrote more in its tenth delta. We found no rule for when the host begins to throttle.

The first two deltas were no slower than the rest in either run. On a new virtual machine, whose host supplies each page, a trial build took 1.7 to 1.9 s for all ten alike.

## Fewer bytes

One thread, over the 1,276 chunks of a real stage:

| | Bytes a row | CPU ns a row |
| --- | --: | --: |
| Packed, as it is | 36.0 | |
| LZ4 | 35.0 | 17 |
| Zstandard | 34.0 | 95 |
| Merged first, and packed again | 33.6 | 80 to 120 |
| Each array of bits recoded: differences, frames of 256, a dictionary, or a smaller alphabet | 29.2 | 36 |

The libraries gain little because packed values do not begin at bytes. We had guessed that the key is stored twice, and built a form for that. It is not.

The last row is the commit "Compress the chunks in a stage's file". "Send a stage to its device a few megabytes at a time" goes with it: in the throttled delta, the cores and then the disk stood idle
halfway, which we take for the next streams' catalog entries waiting behind the stages. In a test by itself, four runs each, steps of 4 MB cut the longest small sync beside 256 MB
from 46 to 77 ms down to 7 to 13. The whole took 60 to 89 ms against 52 to 87.

The main job with less idle time, one run each:

| | Median, s | Worst, s | Stages, MB | Staging, CPU-seconds |
| --- | --: | --: | --: | --: |
| Neither | 1.58 | 1.65 | 721 | 1.9 |
| Compressed | 1.67 | 1.80 | 585 | 3.2 |
| That, in steps | 1.58 | 1.70 | 585 | 3.1 |

None of these was throttled, so they show only the cost. By the bytes, a throttled delta would take 2.4 s for 2.75, which still misses the goal. Both are taken out: they had not been through
the whole suite or the fault test when format 3 was fixed.

## Merging once

On the same chunks, a merge costs about 65 ns a row, and four cost 260. Merging and packing once costs 80 to 120, and unpacking that 32 to 50 in each of three other holders: 180 to 270, before the rows
are sent a second time. That is at most 0.8 CPU-seconds a delta on idle cores, and it would delay the disk's first byte. It went no further than this measurement.

## The other figures

The servers' work on a delta's rows, without compilers, collectors and upkeep, is 20.4 CPU-seconds at e2aff47f (two runs), against 23.1 at 4719c260 (one).

Small writes have not regressed. One run each, on one machine, in writes a second beside PostgreSQL's:

| Rows | 4719c260 | e2aff47f |
| --: | --- | --- |
| 1 | 1,719 of 9,584 | 2,317 of 13,450 |
| 100 | 934 of 2,357 | 1,363 of 3,788 |
| 1,000 | 327 of 581 | 382 of 899 |

The rest ran in one new cluster of the trial build, under the readers, in this order. Seconds until ten million rows were applied:

| | Seconds |
| --- | --- |
| A cold `load`, in turn with `--watch`, while the cluster warmed up | 2.49, 2.19, 2.10, 1.80 |
| `--watch` | 2.01, 2.30, 1.65 |
| One gzip file | 3.45, and 2.92 without watching its lines for a total |
| Parquet | 3.55, and 2.78 with the parallel collector in the loader |
| psql's `\copy` | 2.81 |
| The loader behind 100 MB/s, with no readers: as text, and with `--pack always` | 11.2, and 6.0 and 5.8 |
| A gateway frozen after 0.55 s | 2.29, of which 0.78 went on noticing |
| A cold `load` | 1.54 |
| A gateway killed after 0.55 s | 2.26 |

On eight cores, five million rows behind that link took 4.6 to 6.2 s packed, against 6.2 to 7.5 at 4719c260, in three alternating runs of two loads.

The two gains for gzip and Parquet are in the commit "Watch only a compressed file's last line, and collect a Parquet load's garbage in parallel", which is taken out too. Its test has not been run.
With four collecting threads, five million rows of Parquet took 2.4, 1.6 and 1.5 s, in turn with 2.9, 2.1 and 1.8.
