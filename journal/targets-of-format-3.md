# The targets of the release of format 3

Each target, met or missed. The entries named have the methods. Many figures come from a few shared cores or a smaller table, and each row says so.

## Right answers

| Target | Result |
| --- | --- |
| One model of a transaction, with savepoints and definitions anywhere | Met: [branches](definitions-in-a-branch.md), [savepoints](savepoints.md) |
| Recovery never uses a delta number twice | Met: [recovery goes forwards](recover-forwards.md). A plain `restore` still goes on from its backup's number, as released |
| Doubts about clocks are in the log; a commit is in two zones | Met: [doubts](doubts-in-the-log.md), [zones](two-zones.md) |
| The loader refuses what has two readings | Met |
| 20,000 generated transactions equal PostgreSQL's | Met [when transactions were rebuilt](comparing-transactions.md). The suite plays fewer |
| No known lost data or wrong answer that can be fixed | **Missed**: a standby can be [a moment ahead of its primary](promises-of-format-3.md#the-last-run). Three more cases that can mislead are in the README's limits: a label that commits after it was found absent, sequences after a very lossy recovery, and `RESTRICT` after `CASCADE` |
| Formats 1 and 2 open whole; format 3 is in the same test | Met: `ReleasedFormatsTest` |

## Applications

| Target | Result |
| --- | --- |
| Flyway, Liquibase, Alembic, Hibernate, SQLAlchemy, Django, ODBC, pgbench, pg_dump, postgres_fdw and Trino run unchanged | Met: `ApplicationsTest` |
| The comparison with PostgreSQL has each new type and form on every engine, hot and cold | **Missed** for constraints and enums, which have comparisons of their own |
| An ordinary schema is accepted | Met, but for generated columns, indexes on expressions, `SET SCHEMA`, and bare NUMERIC, REAL or JSONB in a key |

## The write

| Target | Result |
| --- | --- |
| The best versioning peer's mean, over our worst of ten: 3 | **Missed**: 2.9, 2.7 and 1.8 in three runs (1.78, 1.89 and 2.86 s; ClickHouse 5.18 s, one run). 4719c260 took 2.81, 2.41 and 2.34 in turn. The worst read p99 was 3.6, 2.6 and 3.1 ms, over the 2 that the job allows. See [performance](../docs/performance.md#the-main-job) |
| The worst of ten over the median: 1.2 | **Missed** in one run of three: 1.05, 1.13, 1.67. Such deltas wait for [a throttled disk](stages-on-a-slow-disk.md) |
| Half the servers' CPU for a delta | **Missed**: 0.88, [20.4 CPU-seconds against 23.1](stages-on-a-slow-disk.md#the-other-figures), in two runs of e2aff47f and one of 4719c260 |
| 0.6 of the time behind 100 MB/s | **Missed** on eight cores: 0.77 of 4719c260, in three alternating runs. On 32 cores, two packed loads took 0.53 of one as text. Both are of [a trial build](stages-on-a-slow-disk.md#the-other-figures), with `--pack always` and only the loader's link slowed |
| A killed gateway: 1.3 times | **Missed**: 1.47, in one run of that build |
| A frozen gateway: 1.3 times, plus noticing | Met: 2.29 s with 0.78 of noticing, against 1.54, in one run of that build |
| At most 260 bytes written for a changed row | Met: 230 to 231, in three runs |
| Writes of 1, 100 and 1,000 rows at 0.5, 1 and 2 of PostgreSQL's rate | **Missed**: 0.17, 0.36 and 0.42, in one run of e2aff47f. Our own rates are 1.2 to 1.5 times those of 4719c260. The goals lie beyond [this design's floors](commit-round-trip.md) |
| Time Parquet, gzip and psql, and fix the worst | **Missed**: timed at 3.55, 3.45 and 2.81 s, once each on the trial build, where CSV took 1.5 to 1.8. [Gains of 0.5 to 0.8 s](stages-on-a-slow-disk.md#the-other-figures) for the first two were found, and are not in the release |
| A cold `load` beside `--watch` | Met: 2.19, 2.10 and 1.80 s beside 2.01, 2.30 and 1.65, on that build while its cluster warmed up |
| The main job timed in turn with the baseline, d18515a | **Not measured** when this was written |

## Reads

| Target | Result |
| --- | --- |
| p99 of 2 ms and p99.9 of 10 in every write's window, with under 2% stolen | **Missed**: the worst p99 was 3.6, 2.6 and 3.1 ms in three runs of the final main job. On another host, before gateways [put off collecting](what-slow-reads-are.md), 17 of 18 windows met it: p99 1.3 to 2.1 ms, p99.9 at most 8.5 |
| p99 beside a write within 1.5 times PostgreSQL's, with every read served | Met on 32 cores: 0.63, 1.00 and 0.97 times. **Missed** in one round of three on 8 cores: 8.2, 1.2 and 1.2 times, all served. The first was the cluster's first load. Not measured on a busy host |
| Reads flat out at half of PostgreSQL's rate, on 8 cores | Met: 0.85, 0.86 and 1.03, in three rounds |
| The same on 32 cores | Met: 1.20, 1.05 and 1.01, in three rounds |
| 50,000 reads a second on 2,000 connections, beside commits and reports, with a p99 of 10 ms | Met on 32 cores: 1.5 to 4.0 ms, in one run. **Missed** on 8 cores, which [it fills](prefixes-in-place.md#2000-connections): 0.2 to 1.2 s in two runs, and PostgreSQL 5 to 8 ms |
| Under twice the load, 90% of the best rate, and recovery within a second | Met by key (102%, and 98% on 32 cores) and index; **Missed** by prefix (73%). p99 was at most 2.1 ms in the second after. [One run each](prefixes-in-place.md#overload), on 8 cores |
| Reads by prefix gain | Met: [3.1 times](prefixes-in-place.md), with `shard_by` and without. Single runs on 8 cores |
| Reads by index and by UUID gain | Met, in [one earlier run](reads-at-the-commit.md#other-shapes) and on other tables: 82,000 a second by index where it had been 33,600, which is still 0.17 of PostgreSQL's. UUIDs are as fast as integers |
| Reads under TLS gain | **Not measured** against the previous release. They take the same path, and TLS is a ninth of a gateway's time |
| The answering copy vouches | **Missed**: not built. It would make some failure dearer, and [its floor](what-slow-reads-are.md#without-shared-memory) is 2.4 to 3.6 ms. Without shared memory p99 stays at 10 to 31 ms |
| Delete what no longer earns its place | Met: polling went earlier. [Three other placements](what-slow-reads-are.md#placements) did no better than today's |

## Failures and scale

| Target | Result |
| --- | --- |
| Ten times the load on 32 servers of 8 cores, with three billion rows | Met for the size: 3.1 billion rows, in [two runs](stalls-and-growth.md#the-whole-peak-on-32-servers) |
| All 200,000 reads a second served | **Missed**: 188,000 to 200,000 during the writes. The clients did not send the rest |
| Their p99 within twice a bare relay's | Met: 109 to 136 ms against 75, and 147 to 197 against 136 |
| Small commits' p99 of 250 ms | **Missed**: 141 to 787 ms |
| With a machine lost, acknowledged within 10 s of the usual time | Met: at most 29 s against 24, for three losses in mid-write |
| And in all four engines within 90 s | Met for two losses between writes: 54 and 70 s. **Missed** for three in mid-write, 77 s apart: 252, 177 and 102 s |
| In the main job, a silent machine's delta is in all four within 30 s, and acknowledged at most 2 s late | **Missed**: 42 s on 12 servers. At a twentieth of the size, 17 to 19 s, with one run of three 7 s late. **Not measured** since `load` leaves a silent gateway sooner |
| No read over 100 ms meanwhile | **Not measured** at full size. At a twentieth, p99.9 was 25 to 38 ms |
| A dead member and a restart; a power cut with four of five; a lost zone | **Not measured** under the main job's load. The [fault test](../docs/internals/fault-test.md) passes each at a small size, with no delta lost |

## Real engines

| Target | Result |
| --- | --- |
| PostgreSQL applies a delta in half the time of a partitioned `MERGE` | **Missed**: 19.8 s (one delta) against 29.6 to 31.6 s (three), on the same 32 cores, so 0.65. Three other designs were tried in SQL, and none was built. [Journal](speed-of-real-engines.md) |
| ClickHouse within 1.5 times a bare insert | **Missed**: 4.3 to 5.6 s after the commit, sharing 8 cores with six other engines, against 0.25 to 0.39 s alone (three deltas of a million rows). The plug-in alone was 2.1 to 3.4 times, and was not measured again. [Journal](speed-of-real-engines.md) |
| ClickHouse's report within twice its own query | Met: 1.27 to 1.77 s against 1.67 to 2.78 s (three tries, 9 million changes, 8 cores). Not measured at full size. [Journal](speed-of-real-engines.md) |
| Tarantool over several servers within 1.5 times bare batches | **Missed**: 7.4 to 16.4 s after the commit, sharing 8 cores with six other engines, against 1.9 to 2.5 s alone (two servers, three deltas of a million rows). [Journal](speed-of-real-engines.md) |
| Tarantool's lookups never held for 50 ms | **Missed**: p99 65 ms and at most 152 ms through the gateway (eight servers, one delta of 10 million rows, 32 cores). [Journal](speed-of-real-engines.md) |
| Ten deltas two minutes apart, each in all seven engines within 30 s | **Not measured**: the run hit its time limit after one delta of 10 million rows, on a base of 10 million and three earlier deltas. That one took 21.1 s. [Journal](speed-of-real-engines.md) |
| Reads are no slower beside the three servers | Met: in that one delta only, p99 4.0 ms against 4.0 to 27.6 ms without them. On 8 cores, 2.9 to 12.8 ms against 3.8 to 82 ms (three deltas each). The deltas without them came first, on colder code. [Journal](speed-of-real-engines.md) |
| Seven checksums agree | Met: in three runs, on bases of up to 4 million rows. The large run ended before its check. [Journal](speed-of-real-engines.md) |
| Pushdown, views for the servers' own users, and the recipe for a change of engine | Met: `RealEnginesTest` runs each on real servers. Tarantool is given only keys and ranges. [Journal](clickhouse-and-tarantool.md) |

## Reports

| Target | Result |
| --- | --- |
| The 36 month-end statements at 20 million: all right, in twice DuckDB's total | **Missed**: all answered; 35.8 s against 14.0 s on four cores, 2.6 times, with the best of three warm passes (3.0 with the worst). Reports 1.9 to 2.5 times; posting 6.5 times, one run. [Journal](repeated-work.md) |
| The same at 100 million, in seven times that | **Missed**: 35 of 36 run; an INSERT of 43 million rows gets 0A000. The 28 reports equal DuckDB's and take 118.6 s from a cold start, against 26.8 s cold and 14.4 s warm at 20 million. One run. [Journal](repeated-work.md) |
| TPC-H at scale 10 in 1.5 times DuckDB | **Not measured**: DuckDB's run was not finished. Ours took 33.1 and 28.1 s in two warm passes on eight cores, with 6% stolen; a miss is all but certain. [Journal](repeated-work.md) |
| TPC-DS at scale 1 in 3 times | **Missed**: 4.6 to 5.7 times, in three warm passes on shared cores. [Journal](repeated-work.md) |
| Twice the nodes, 1.7 times as fast | **Missed**: 1.3 to 1.5 times, in three warm passes each, not alternated, on a busy machine. One report was 1.3 times slower. [Journal](slices.md) |
| Point reads' p99 beside four reports within twice that at rest | **Missed**: 3.0 and 9.7 ms in two runs, against 0.26 to 0.78 ms, on eight cores. [Figures](../docs/performance.md#reports) |
| A node killed in mid-query: the same answer in twice the time | Met: the same rows in 2.4, 2.6 and 3.1 s, against 2.0 to 2.4 s, in three kills of the column node. [Figures](../docs/performance.md#reports) |

## Years of history

| Target | Result |
| --- | --- |
| A day's 720 deltas: the last fifty within 1.2 times the first | Met at a hundredth of the main job, which is less than the disk allowed: 0.60 times, or 1.04 against deltas 61 to 120, in one run. A smaller run on overloaded cores gave 1.64. [History at length](history-at-length.md#the-heaps) |
| Heap, disk and files level off in that day | Met for disks and files. **Missed**, narrowly, for the heaps: eight went from 0.31 GB at delta 120 to 0.34 at 720. One leak is [fixed](history-at-length.md#the-heaps), and histograms showed no other |
| After seven years, an old lookup or scan within twice that after a week | Met: 1.07 to 1.08 and 1.07 to 1.22, in three rounds of [one run](history-at-length.md#seven-years-deltas) of 1,839,601 deltas. It had 235 periods and 30,153 files, where the main job would make 36,800 periods |
| A member then restarts in 10 s | Met: 3.7, 3.8 and 4.0 s |
| A delta spread over a table five times the memory, within 1.5 times | **Not measured** as stated, because the page cache could not be limited. With nodes a fifth of the table's size and its files dropped from the cache each second, an eighth of the delta took 0.77 and 0.90 times as long (medians of two runs). [History at length](history-at-length.md#a-table-larger-than-memory) |
| Latest reads within 1.5 times their p99 while history goes cold | **Missed**: 2.4 to 3.9 times, with scans of old deltas running too; it was 7.1. Two runs, of 14 and 33 million versions, not a billion. The p99 stayed under 2 ms. [History at length](history-at-length.md#reads-beside-a-move) |
| Old reads within 3 times | **Missed**: 1.5 to 3.8 times during the move, where it was 7.2, and 4.3 while the disks are freed. The same runs |
| The scrub reads seven years in a month | Met, by one thread's speed in three rounds: 923 to 1,101 MB/s in a folder, and 168 to 247 from MinIO on loopback. Eight nodes would need under 1 and 4.7 days; one alone 38 from the bucket. [Figures](../docs/performance.md#the-scrub) |
| A restarted memory node serves while it reloads | Met: right answers after 2.4 to 2.8 s, with 31 MB of 1.9 GB read, three times |

## A second site, feeds and views

| Target | Result |
| --- | --- |
| A standby has 10 million rows on disk in 5 s, behind 80 ms and 100 MB/s | Met: 4.05 to 4.77 s, eight deltas in two runs of e2aff47f ([standby](standby.md)) |
| The same for a small delta, in 1 s | Met: 0.16 to 0.34 s in those runs. It waits behind a large one, and mixed deltas and definitions replay at only [about 50 a second](standby.md#catching-up) |
| The primary's delta and read p99 within 10% of those with no standby | **Not measured** again: two noisy runs each way were not comparable. Earlier, 2.01 s against 2.03 s and 2.2 ms against 2.3 ms, in three runs each ([standby](standby.md)) |
| From `cluster promote` to the first write in 30 s | Met: 3.5 and 3.8 s ([standby](standby.md)) |
| A standby past its bound says so, and starts again from a snapshot | Met with `--dir`. **Missed** with `--config`, where the operator empties the folders ([starting again](standby.md#starting-again)) |
| An increment is at most twice its delta's packed bytes | Met: 1.00 times for 2.5 million rows, in one earlier run; 353 MB for 10 million, in one run. **Missed** for a few rows, since 300 bytes are fixed ([increments](incremental-backups.md)) |
| A rolling upgrade and return fail no read and lose no write | Met by `RollingUpgradeTest`. `TwoReleasesTest` takes a standby and a chain of increments across two builds, and passed three runs ([rolling upgrades](rolling-upgrades.md)) |
| PostgreSQL, through Debezium and Kafka and out by `follow`, ends equal with nodes killed | Met by `FeedsTest` ([following and ingesting](following-and-ingesting.md)) |
| `follow` shares the standby's stream | **Missed**, [by choice](following-and-ingesting.md#where-a-follower-reads). They share consumers and the scan of changes |
| `ingest` takes 500,000 rows a second | Met: JSON 670,000 to 710,000, CSV 680,000 to 940,000; three runs each of e2aff47f, on eight cores with two engines ([following and ingesting](following-and-ingesting.md)) |
| `follow` delivers 10 million rows in 20 s | Met: 8.7 to 11.0 s into a pipe and 16.1 to 18.5 s to Kafka, likewise |
| `follow` keeps within 1 s of 1,000 commits a second | Met: at most 0.20 and 0.19 s at 981 and 996 a second. A third run got only 606 a second, with 0.25 s |
| A view of 50 million rows answers in 10 ms | **Missed** in a gateway's first 600 reads: on 30 million rows and a noisy host, 13.0 and 15.1 ms, then 11.5 and 11.9. Met after them: 7.6 and 8.1 ms. On 50 million, earlier: 12.1, 7.5 and 8.3 ms ([views](materialized-views.md)) |
| A view equals its query at every delta | Met by `MaterializedAgreementTest`, and with real nodes killed by `RestartsTest` |
| A view adds at most 15% to a delta | **Not measured** again. Earlier, 1.75, 1.68 and 1.65 s against 2.26, 1.65 and 1.49 s ([views](materialized-views.md)) |

## The outside check

| Target | Result |
| --- | --- |
| List what the brief and the documents now promise, independently of the code | Met: 26 lines of promises, each with its check, and a list of what was not checked ([the check](promises-of-format-3.md)) |
| Check a record of clients' requests against them while nodes fail under load, new features included | Met, but for that list: 8 judged runs, 59 minutes, 260 faults and 88,628 deltas, with no wrong row or lost write. All 96 planted violations were caught ([runs](promises-of-format-3.md#runs)) |
| Fix what it finds | Met for 6 bugs, among them a saved `COMMIT` that got 57P01. **Missed** for two: a standby replays mixed deltas slowly on saturated cores, and a promotion fails a running whole backup, which then needs an empty place ([findings](promises-of-format-3.md#findings)) |
| Repeat it on the final code for 30 minutes with a new seed, with lost zones and power cuts | **Missed**: one run of 3514a0e8, seed 770193, took writes for 13 minutes (31,020 deltas). A planned promotion then fenced the primary while the standby was 22,000 deltas behind, and writes stopped. The recorder gave up on it after six minutes and saved no `sys.deltas`, so that record could be judged only in part ([findings](promises-of-format-3.md#findings)) |

## The manual and the code

| Target | Result |
| --- | --- |
| A short, true manual with a glossary | Met for the glossary. A rereading found and mended five stale statements. **Missed** for length: it has about 57,000 words |
| Only the final build's figures in the page on performance | **Missed** in part: some are of a slightly earlier commit of this release, which they name |
| The field's own words | Met for the invented names that a review listed, but for `Together`, whose name is stored in logs of format 2 |
| Internal outcomes are sealed results, not SQLSTATEs | **Missed**: `LoneChange`, `OwnDefinitions` and others still decide by the code |
| Folders depend one way | Met: `ArchitectureTest` |
| The console shows healing, consumers and a standby's lag | Met. The last two were looked at in a browser |
