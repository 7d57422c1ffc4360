# Where a commit's three milliseconds went

## The problem

One-row writes from eight connections ran at about 2,000 a second, a fifth of PostgreSQL's rate. The goal was a quarter, and all of it from 1,000 rows up.
With a fixed number of connections the rate is eight over the latency, so only the latency counts.

## The floor

All figures are from one virtual machine of 32 cores, where waking a thread takes about 70 µs, and 130 when the host is busy. A sync of 2 KB takes 0.4 to 0.5 ms
beside two others. A commit needs six messages in series (client, gateway, leader, follower, and back), one sync, and about 0.2 ms of work: **1.1 ms**. Eight
connections also wait for half of the sync that is running, so about 1.4 ms, or 5,700 a second. PostgreSQL needs two messages and the sync, and made 9,700 to 16,400.

## The trace

We stamped each entry at fifteen points, in all processes, with the machine's one monotonic clock. Medians in µs, before the change:

| Step | Threads woken | 1 connection | 8 connections |
| --- | --: | --: | --: |
| The statement, up to its command | | 119 | 94 |
| To the leader | 2 | 217 | 194 |
| To a thread that may block in Ratis | 1 | 72 | 70 |
| Until an appender sends it | 1 | 168 | 570 |
| To the follower's inbox | 3 | 243 | 269 |
| To its log's thread | 1 | 124 | 184 |
| The sync, and back to the inbox | 2, and the disk | 621 | 668 |
| To the leader's appender | 3 | 234 | 260 |
| Committed and applied | 2 | 298 | 356 |
| To the statement | 3 | 292 | 271 |
| Waiting for the feed | | 6 | 124 |
| From and to the client | 4 | 340 | 340 |

So there was one sync in series, one entry for each write and no probe, and group commit worked, with 3.6 entries an append. What was left was waking 22 threads.

## What was built

| Change | Threads spared |
| --- | --: |
| A lane and a thread for commands and appends. They had shared one with the feed, which every node replays on it | None, but that thread may now take Ratis's locks |
| The leader logs a command on that thread | 1 |
| Our own `Appender`: whoever logs an entry or takes a reply sends the next append | 2, and 1 more between appends |
| A follower hands an append to Ratis on that thread | 1 |
| It answers from the thread that synced | 2 |
| A commit without a lock does not wait for the feed | |

We switched them on one after another in a running cluster, for 2 s each. **The machine's noise was as large as any single step**, so only the ends compare:

| Switched on | Writes a second, two rounds | The leader's CPU for one, µs |
| --- | --- | --- |
| Only the answer without the inbox's thread | still compiling, 2,143 | 776 |
| The lane | 1,575, 1,763 | 1,042, 1,017 |
| The answer from the log's thread | 1,320, 1,883 | 1,143, 881 |
| The follower on the lane's thread | 1,917, 2,209 | 960, 829 |
| The appender | 2,046, 2,024 | 842, 953 |
| The leader on the lane's thread | 2,697, 2,076 | 522, 607 |
| No wait for the feed | 2,850, 2,288 | 527, 753 |

The lane alone shows no gain, and may be a loss.

## Beside PostgreSQL

`bench --sweep --postgres`, eight connections and tables, writes a second. PostgreSQL's own rate varied by half between runs.

| Rows | Before | After, on a busy host | After, rounds of 3 s | After, a round of 10 s |
| --: | --- | --- | --- | --- |
| 1 | 1,956 of 9,680: 0.20 | 2,767 of 10,592: 0.26 | 3,262 of 15,765: 0.21 | 3,231 of 13,299: 0.24 |
| 100 | 1,037 | 1,350 of 2,656: 0.51 | 1,645 of 2,836: 0.58 | |
| 1,000 | 355 | 356 of 851: 0.42 | 498 of 579: 0.86 | |
| 10,000 | | | 55 of 50: 1.10 | |

With `pgbench`, one-row writes went from about 2,150 a second to 4,089 at best, with a median of 1.8 ms. The compilers matter as much as any of this: after 10 s of writes
a new cluster still made only 1,400. At 10,000 rows both databases were at half their earlier rates, which we did not explain.

The figures for 1,000 rows include two savings that were not measured apart: every node sorted a commit's 64 shards twice, and the gateway counted each shard's machines with a stream at every reply.

The slowest commits wait for a release, which takes 2 to 17 ms to apply, or for a follower to begin a segment of its log, about 10 ms.

## What must stay as it is

- **One append at a time at a follower, until its sync ends.** Ratis confirms at once the entries that its log already has, synced or not. So a repeated append must not pass the first.
- **A retry sends the same entries.** With new ones each time, a disk that is slower than the timeout would never be heard from.
- Only an append of a term that the member already follows runs on the lane's thread. Any other may sync a vote.

## Why 1,000 rows still miss

A COPY of 1,000 rows, from eight connections. Medians in ms:

| Open | Its feed | The client sends | Parse | Pack | To the nodes | Their sync | Back | Commit |
| --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 3.3 | 0.6 | 1.9 | 1.0 | 0.9 | 1.6 | 2.8 | 0.8 | 5.1 |

PostgreSQL takes 9 to 16 ms in all. No one step is the gap: it is three synced round trips in series, on a machine where the eight engine nodes keep ten cores busy applying.

| Not built | Would save | Why not |
| --- | --- | --- |
| Opening the write while the rows arrive | Up to 3.8 ms | A COPY would be told to send before it held its table, and could be refused at its end |
| Writing the nodes' shared log over zeros | 0.4 ms a sync: 1.1 to 1.2 ms against 0.7 to 0.8, with eight writers in a test by itself | Files are only ever appended to, and the catalog's syncs gained nothing |
| Syncing on only two of a shard's four holders | 0.3 ms in that test | The commit would wait for both, where it now takes the quickest two |
| The rows in the commit | Two round trips | 60 KB to every node, and at that rate more than their heaps keep for pending rows |
| Committing on the lane's thread | 2 threads of 16 | It needs Ratis's private methods, in the one place that decides what is committed |

## A second look

The goals rose to half of PostgreSQL's rate for 1 row, all of it for 100, and twice for 1,000. **All three are missed.** Spans and profiles of a small cluster showed three faults:

| Fault | Change |
| --- | --- |
| Every `INSERT` and `UPSERT` waited for a probe and the feed again, since holding a plan's history asked for a fresh state | A change that reads no table does without. A test now counts the proofs |
| Writes of 100 rows fell back to staging once 32 MB of them awaited release | They travel in the commit while the room for pending changes is under two thirds full |
| At that size the log began a new segment every 90 commits or so | Segments are four times as large |

They were measured only together, in one run each on a slow host. The 1,000 rows meet none of them, and show the noise.

| Rows | Before | After |
| --: | --- | --- |
| 1 | 1,645 of 12,685: 0.13 | 1,792 of 12,128: 0.15 |
| 100 | 976 of 3,376: 0.29 | 1,152 of 3,184: 0.36 |
| 1,000 | 363 of 886: 0.41 | 349 of 923: 0.38 |

What is left is flat: no step takes a tenth of the leader's CPU. One row wakes about fifteen threads in series, where PostgreSQL wakes two. Four of those wake-ups are inside Ratis, and three more could go only by
writing to sockets past Netty, which TLS rules out. At 100 and 1,000 rows the cluster keeps 17 cores busy, since a write is a change to most of 64 shards in each of four engines, and every node replays it.

Beside the main job, 300 one-row commits a second had a median of 8 ms, and a p99 of 104 and 141 in two runs.

## A third look

1,000 rows had once run at 0.95 of PostgreSQL's rate, so we looked for a regression. Our own rate has been 350 to 500 a second in every quiet run since, that release's included. It is PostgreSQL's that varies, from 500 to 1,080.

One run each on an idle machine of 32 cores, after 25 s of writes. Writes a second:

| | 1 row | 100 | 1,000 |
| --- | --: | --: | --: |
| PostgreSQL, over the six runs | 10,400 to 14,300 | 3,360 to 3,830 | 900 to 1,080 |
| As it is, on a busy host | 1,478 | 969 | 393 |
| All files in memory, so that no sync costs anything, on a busy host | 1,851 | 1,233 | 485 |
| Holders that the commit does not need sync 20 ms later. This leaves 1 and 100 rows as they are | 2,327 | 1,193 | 316 |
| That, and rests of up to 1.2 s between applies | 2,646 | 1,336 | 365 |
| That, and engine nodes poll the feed every 25 ms | 2,551 | 1,398 | 366 |
| That, and 1,000 rows in the commit, which also leaves the others as they are | 2,348 | 1,404 | 438 |

None was kept; the code is in the commit "Try nicer compilers, and four ways to quicker small commits". We had guessed that the disk was saturated with syncs. But free syncs give a quarter more,
so no sharing of them can reach the goals, which need three to five times as much.

| Rows | Goal | Now | Floor of this design |
| --: | --: | --: | --- |
| 1 | 0.5 | 0.18 | 0.42: the 1.4 ms above |
| 100 | 1 | 0.37 | About 0.9: that, and 1 ms to bind, pack and replay 50 shards' changes |
| 1,000 | 2 | 0.37 | About 1: three synced round trips of 1.4 ms, and 3.8 ms to send, parse and pack |

So the goals lie beyond the floors. Reaching them takes a commit that needs no hop from gateway to leader, or far fewer shards for each write.
