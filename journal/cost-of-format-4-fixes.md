# What the fixes cost the main job

`./isochron bench` at full size, three runs each of e2aff47f and 3d77b3ce in turn, on a 32-core virtual machine that ran nothing else. Every read and total was right.

| | e2aff47f | 3d77b3ce |
| --- | --- | --- |
| Seconds until all four engines have a GB of CSV, over ten deltas | 2.32, 1.91, 2.00 | 2.72, 2.02, 2.45 |
| Worst delta, s | 2.86, 2.21, 2.74 | 3.55, 2.44, 3.61 |
| Worst read p99 within a delta, ms | 6.2, 3.9, 3.3 | 6.6, 3.4, 3.4 |

Deltas took 6 to 23% longer in each pair. The ranges overlap, and the machine was uneven: its host took processor time in the first pair, and in the third the last four deltas of both were slow.
The cause was not looked for.
