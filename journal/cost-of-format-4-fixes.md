# What the fixes cost the main job

`./isochron bench` at full size, three runs each of e2aff47f and 3d77b3ce in turn, on a 32-core virtual machine that ran nothing else. Every read and total was right.

| | e2aff47f | 3d77b3ce |
| --- | --- | --- |
| Seconds until all four engines have a GB of CSV, over ten deltas | 2.32, 1.91, 2.00 | 2.72, 2.02, 2.45 |
| Worst delta, s | 2.86, 2.21, 2.74 | 3.55, 2.44, 3.61 |
| Worst read p99 within a delta, ms | 6.2, 3.9, 3.3 | 6.6, 3.4, 3.4 |

Deltas took 6 to 23% longer in each pair. The ranges overlap, and the machine was uneven: its host took processor time in the first pair, and in the third the last four deltas of both were slow.
The cause was not looked for.

The same comparison of two later commits:

| | e2aff47f | 509ad0b7 | e2aff47f again | 529ac6aa |
| --- | --- | --- | --- | --- |
| Seconds for a GB | 1.97, 1.57, 1.82 | 1.87, 1.72, 1.77 | 2.07, 2.21, 1.74 | 2.33, 2.00, 2.36 |
| Worst delta, s | 2.54, 1.78, 2.24 | 2.28, 2.30, 2.42 | 2.73, 3.21, 2.23 | 2.97, 2.51, 3.25 |
| Worst read p99 within a delta, ms | 3.4, 3.0, 5.9 | 3.3, 2.8, 2.7 | 3.1, 3.3, 4.0 | 2.6, 3.3, 3.0 |

Every answer was right. The median of 529ac6aa is 13% above that of the runs beside it, but the ranges overlap, and one commit's own runs differ by more than that.

## Archiving

`./isochron bench --history --small-deltas 5` moves 103 million versions to cold files, under 20,000 latest reads a second and reads of old deltas. It ran three times each on e2aff47f and 4cb9f71b, in turn, on a machine of the same kind.
All 15 million lookups, and every scan, were right.

| | e2aff47f | 4cb9f71b |
| --- | --- | --- |
| The move, s | 17, 30, 16 | 90, 73, 30 |
| Seconds that the cores waited for the host, over the whole run | 48, 4,192, 2,016 | 3,135, 3,384, 639 |

The host disturbed most runs, but the move was slower in each pair, and the best runs differ by 1.9 times. In those, latest reads had a p99 of 1.2 ms during the move, against 2.8.
That is by design, and no fix's cost: `ARCHIVE HISTORY` now keeps to a quarter of the cores while clients read by key.
