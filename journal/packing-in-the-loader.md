# Who parses a load

## The problem

A row crosses the client's wire as 105 bytes of text and is then packed into 36. Parsing is also half of a gateway's own work on it.

## Where to cut

| The loader sends | Verdict |
| --- | --- |
| Finished chunks, sharded and sorted, which the gateway checks and forwards | Not built. Identity, hidden keys, computed defaults and CHECK need the rows in the gateway anyway, and a hidden key decides the shard. The holders would read a client's bytes with decoders that trust them, down to each column's stated extremes. Errors would lose their lines |
| Parsed columns, in the file's order | Chosen. The wire gains nearly as much. The gateway checks the values and then treats them as any COPY's, so no rule can be passed by. It still shards, sorts and packs |

So the aim of halving the servers' work was given up here. The strings have a layout of their own (`CheckedColumns`), in which every size is known before anything is allocated.
`PackedCopyTest` damages 30,000 blocks a run, with their checksums put right, and requires an error or values that survive a trip through text.

## Measurements

Five million rows, 518 MB of CSV. Seven nodes and the loader shared eight cores of a busy machine. The link is a pair of network namespaces and a relay, without TLS, shaped by `tc tbf`. All runs, in seconds:

| | Text | Packed |
| --- | --- | --- |
| One machine, cold | 4.2, 4.0 | 5.3, 5.0 |
| One machine, `--watch` | 2.5, 2.7, 2.8 | 2.9, 21.4, 2.3 |
| An unshaped link, cold | 2.4 | 3.5, 3.7 |
| 100 MB/s, cold | 6.2, 6.1 | 22.4, 4.3 |
| 100 MB/s, `--watch` | 5.8, 5.7 | 3.1, 2.3 |
| The cold loader's CPU | 1.9 to 2.2 | 9.5 to 11.3 |

A cold JVM takes about 2 µs a row for what a warm one does in 0.25. So on one machine the gateways keep parsing. Behind the slow link packing takes 0.7 of the time cold, and 0.4 warm.

The two runs of over 20 s had a bug that never reached a release: streams had begun to share buffers, and a splitter read its unfinished row from a buffer that it had already passed on.
The one whose CPU time we have, 56 s, fits a load that took the garbled row for a file that is not plain, and started over cell by cell. `CopyTest` now provokes it.

## Choosing

The first rule was to pack for any other machine, and to try text once if the streams hardly waited for their sockets. On the unshaped link that took 3.7 s against 2.4: all the pieces had begun before
any had ended. So a load now first times up to 16 MB of filler, while its write is being opened, and packs below 300 MB/s. The old rule remains for a loader with few cores.

Under TLS that probe took 10 Gbit/s for a slow link in every load: it gave up after one step of 30 ms, and a new JVM encrypted slowly ([since mended](load-start-up.md#under-tls-across-a-fast-link)).
A quick probe is proof and a slow one is not, so it now goes on for up to 170 ms. That costs a slow link about 0.1 s.

Cold packing took 0.75 s for 50 MB and 1.65 s for 1 GB, on six cores. So it has a fixed cost of about 0.7 s, which must be spread over all that the process sends.
Where it pays, some streams pack and the others send text, in proportion to what each kind last carried, so that cores and link are both busy.
Seconds from the launch to the last byte, into a stand-in under TLS, on a busy machine; medians of two or three:

| Link, cores, load | Before | Text | Packed | Now |
| --- | --: | --: | --: | --: |
| 10 MB/s, 6, 50 MB | 2.8 | | | 2.7, packed |
| 100 MB/s, 6, 50 MB | 1.4, packed | | | 0.9, text |
| 100 MB/s, 6, 1 GB | 5.4 | | | 5.1, packed |
| 10 Gbit/s, 6, 1 GB | 2.8 | 1.4 | 2.1 | 1.4, text |
| 10 Gbit/s, 6, 8 GB | | 7.5 | 6.7, one run | 5.9, two fifths packed |
| 10 Gbit/s, 2, 8 GB | | 8.4 | | 8.2, text |

Eight loads of 1 GB in one process took 0.88 s each for their bytes until the fifth, which took 1.14 as the parser warmed, and then 0.67 to 0.74.

What failed: one trial piece was cold, looked hopeless, and nothing more was packed. So one stream keeps trying through a load's first quarter.
On two cores those trials made 9.8 s of 8.2, since text alone fills both. So they wait until text has been seen to leave half the cores idle.

A new JVM cannot beat the link for 1 GB by packing, as its compiler needs 1.8 s for the parser. Native zstd needs no warming, but it only halved this CSV, at 236 MB/s a core, and the gateways would have to inflate it. It was not built.

## Other formats

The same rows and machine. Plain CSV took 1.6 to 5.5 s in these runs.

| | Seconds | Then |
| --- | --- | --- |
| One gzip file | 10.8, 7.9, beside 5.5 and 2.7 for CSV | 3.9, 3.5, beside 2.8 and 1.6, with a thread that only inflates and the optimizing compiler. One core's inflating is the limit |
| psql's `\copy` | 6.9, 7.7, beside 5.5 and 2.7 | Unchanged. It is one stream into one gateway, and psql itself spends 3 s on small writes |
| Parquet | Not timed | 5.2, 4.8, read by columns and packed, with both compilers |

Parquet was then the worst, and the cause was our guess that it needs the optimizing compiler. Reading the file into nothing, CPU seconds, one run each:

| | Both compilers | The first tier alone |
| --- | --: | --: |
| Row by row, as text | 12.8 | 11.1 |
| By columns, packed | 22.1 under a profiler, 14.0 with less profiling code | 7.7 |

A third of the first figure by columns is one loop of the library, run by many threads while it counts its branches. Parquet stays with the first tier.

## Before and after

Commit 140da004 and then 33abd10d, once each and not alternately, while the rest of the machine grew busier. So the gains are overstated, if anything.

| Five million rows | Seconds before | After | Gateways' CPU before | After |
| --- | --- | --- | --- | --- |
| CSV, the last three of six | 6.0, 3.5, 3.6 | 3.3, 2.7, 2.3 | 9.2, 5.8, 7.9 | 6.2, 5.4, 4.9 |
| CSV with `--pack always` | | 3.4, 3.7, 4.1 | | 3.2, 4.0, 4.1 |
| Parquet | 6.0, 5.5, 6.6 | 4.1, 3.8, 4.4 | 6.9, 5.7, 6.6 | 6.1, 3.6, 3.8 |
| One gzip file | 7.2, 6.9 | 3.8, 4.6 | 9.3, 7.9 | 4.7, 4.7 |
| CSV, a gateway killed after 0.8 s | 3.5 | 2.4 | | |

That kill is too early to tell resuming from starting over: neither was slower than its usual load.
