# What format 3 promises, and how it was checked

A model that wrote none of the product listed these from the documents of commit e2aff47f, without reading the code. The earlier promises are in
[format 1](promises-of-format-1.md) and [format 2](promises-of-format-2.md). [The full list](all-promises-of-format-3.md) has every promise with its source. The recorder and its rules are not in the repository.

## Method

Two workloads share one cluster, and record all that they send and get. The first is that of the older promises: seven tables, replayed on a small model.
The second sends SQL that PostgreSQL also takes. Its committed transactions are replayed on a real PostgreSQL in the order of `sys.deltas`, statement by statement.
Each count, row and SQLSTATE must be PostgreSQL's, and each read must equal PostgreSQL's answer at that read's delta. Below, that is **the replay**.

The largest cluster has five catalog members and a spare, three gateways and eight engine nodes, in three zones. Beside it run a standby, Kafka, MinIO and now and then
a restored cluster. Each node's disk is an ext4 image, which a power cut sets back to what had reached the device.

The faults are kills, pauses, cut and lossy links, partitions, clock steps; slow, full, old, empty and damaged disks; a cold store that is away or full; power cuts of one node
and of all; zones cut off or lost with their disks; rolling restarts; the standby killed, cut off and promoted; and the tools, the broker and the bucket killed.

## The promises

| Promise (page) | Check |
| --- | --- |
| `ROLLBACK TO` undoes just the rows and definitions since its savepoint, at any size (writes) | The replay: savepoints two deep, after errors, and after 11,000 rows |
| A transaction's definitions commit with its rows as one delta, or leave no trace (writes) | The replay: columns, indexes, constraints, and tables made, renamed and dropped, with connections closed before and during `COMMIT` |
| With `own_changes`, a query sees its transaction's changes; others never do (writes) | The replay, of scans, lookups, joins and materialized views inside transactions |
| `CHECK`, `UNIQUE` and foreign keys hold for every commit, with their actions, also deferred, though a child's write does not take its parent (constraints) | The replay, of three writers with and without locks, at both isolation levels. Each refusal of a lone or locked write must be PostgreSQL's in some state of its time |
| A sequence rises across gateways and repeats no number; a computed default is computed once (constraints) | Each `nextval` is above all that were answered before it was sent. Identity keys and UUIDs are stored as `RETURNING` gave them |
| `MERGE`, `UPDATE FROM`, `DELETE USING`, `INSERT SELECT` and an `UPDATE` of a key do as in PostgreSQL; small statements that read other tables are serial (sql, writes) | The replay |
| A rebuild is one delta, and older ones keep their types (types) | The replay, while a column and the key change type |
| A temporary table is its session's alone, and goes with it (sql) | Two sessions use one name. None is left at the end. `ON COMMIT DROP` is in the replay |
| `TABLESAMPLE ... REPEATABLE` gives the same keys on every engine and at every delta (sql) | For each of three seeds, a key that exists is always in or always out |
| `shards` changes no answer (sql) | The tables have 1, 2, 4, 8, 16, 64 and 128 |
| A materialized view equals its query at every delta (materialized-views) | The replay has plain views. Six views are read on each engine, at hot, cold and tagged deltas |
| A read from a cache or from shared memory is exact and fresh (point-reads) | Prepared reads by key, prefix and index, also just after a commit and under loads. Each has a delta at least as late as any that a client knew |
| A report is the same when it spills or is shared, also if a gateway fails (exchange) | Joins, groups and windows of 480,000 rows, against formulas. `EXPLAIN ANALYZE` is sampled to see that those ways are taken |
| `load` outlives a gateway, saves once, and tells the truth in its exit code (loading) | Gateways are killed under it; it is killed and repeated. With one node away it must succeed |
| `changes()` and `each_change()` give the old values (follow) | Against the differences of PostgreSQL's states |
| `follow` gives every change in order, at least once, and to Kafka exactly once (follow) | A mirror built from the events must equal PostgreSQL after every delta, through changes of columns and rebuilds. Only a restart may repeat a delta, and nothing may in Kafka |
| `ingest` applies each record once, in its partition's order (ingest) | Two instances are killed and paused. Every numbered record must have one version in the table's history |
| Periods change no answer; with `keep_between_tags = false` just the tagged deltas stay (history) | The replay, of two tables that are rewritten about once a second. Tagged deltas must answer, and others below the floor get 72000 |
| A lost zone loses no delta; writes are back in 10 s, and reads go on (healing) | A zone is frozen, and returns with empty disks |
| An absent node's copies are made again; a spare takes a dead member's vote (healing, operations) | `sys.shards` must be rid of the node in 75 s, and `sys.nodes` show the exchange in 40 s |
| Four of five members start without the fifth; a death and a restart cost an election (start-gate) | A write must commit within 30 s of a start after a power cut of all, and within 10 s of the leader's beside a dead member |
| A rolling restart fails no read (operations) | The leader, a member, a gateway and an engine node get SIGTERM in turn. No read through another gateway may fail |
| An increment that is killed spoils nothing; a restore has just the deltas up to its own (backup) | Chains in a folder and a bucket are restored at a random delta. Their rows go through the replay, and `sys.deltas` is compared |
| A standby has the same deltas and rows, and `await_applied` waits there (standby) | Its reads go through the replay. Checksums and the whole of `sys.deltas` are compared |
| A promotion with the primary loses nothing, and that one can follow and be promoted again (standby) | Done there and back under load, within one record |
| A promotion without it loses only what came after `complete_until`; numbers and sequences jump; the lost writes are backed up (standby) | At the end of some runs, the link is cut under writes and the primary loses power |

## Can the rules fail?

Records were spoilt in 45 ways for the first workload's rules and 51 for the second's, one at a time, and the rule meant for each caught it. Among them were a `ROLLBACK TO` that
keeps rows or definitions, an orphan row, a false violation, a stale cached row, a load that loses a part, a record twice in Kafka or in the table, and a restore to another delta.

## Runs

| Commit | Workloads | Cluster | Seconds | Faults | Deltas | Reads | Findings |
| --- | --- | --- | --: | --: | --: | --: | --- |
| e2aff47f | Both | Zones, standby, Kafka, backups | 362 | 1 | 6,368 | 30,433 | 5, 6. Its rows were not judged: the first workload reverted deltas of the second |
| 5d3e9fed | Second | Zones, standby, Kafka, backups | 441 | 11 | 4,482 | 31,524 | 2, 4 |
| 5d3e9fed | Second | Standby, Kafka, backups | 500 | 20 | 6,762 | 46,852 | 1, 2, 7 |
| b472c821 | Both | Ten nodes | 540 | 25 | 16,687 | 77,653 | |
| 9a51ca40 | Both | Zones, backups | 600 | 43 | 11,598 | 51,042 | 2, 3 |
| 2a436cba | Both | Ten nodes | 330 | 40 | 12,319 | 39,594 | |
| adbe7f94 | Both | Standby, Kafka, backups | 400 | 46 | 9,963 | 43,905 | 7, 8 |
| 57cb594a | Both | Ten nodes | 198 | 25 | 10,810 | 19,131 | |
| 4e6602b2 | Both | Ten nodes | 514 | 50 | 16,007 | 57,000 | |

## Findings

No run that was judged had a wrong row, a stale read, or an acknowledged write that was lost.

1. **A `COMMIT` that was saved got 57P01** during a promotion, which tells a client to send it again. It now gets 40003 (9a51ca40).
2. **An increment failed whenever a temporary table ended under it**, so beside such sessions a chain hardly grew. Fixed in 8ba13bbd.
3. **`restore` exited with 1 if the backup had a temporary table.** The new cluster dropped it, and the command took that delta for an earlier run's. Fixed in adbe7f94.
4. **An old primary could not return if its data folders were mount points.** Fixed by adbe7f94. The run of that commit met none of these four again.
5. **`sys.replication` stood still while a standby was behind**, and so overstated what a promotion would lose. Changed since; no rule checks it.
6. **A standby replays a mix of small, staged and defining deltas slowly.** On saturated cores it took 2.5 a second of its primary's 18, and was over four minutes behind after six.
   A first backup of 13 MB took 355 s there, and a restarted node needed over a minute to catch up. Under a lighter load the standby kept up.
7. **A table that is rebuilt at a site with fewer engines loses the others at both sites.** The manual now says so.
8. **A promotion fails a whole backup that is running**, and it cannot resume once a temporary table has ended. It needs an empty place. No data is at risk.

The first workload alone had earlier found XX001 from `ARCHIVE HISTORY` when the cold folder vanished, and 40001 from a lone `DROP TAG` (fixed in f7a2975d and b472c821).

## The last run

It was to last 30 minutes, on 3514a0e8 with seed 770193, beside the whole test suite. It took writes for 13, with 31,020 deltas and 94 faults. By then the standby was 22,000 deltas behind. A planned promotion fenced the primary
first, so neither site took writes for over seven minutes. The recorder gave up and saved no `sys.deltas`, so the record could be judged only in part.

Three of 62,884 reads of the latest delta gave 2244 on the primary, 5 to 11 ms after a read on the standby had given 2246. By the code, the cause is that `StreamServer` answers from any member's applied state,
while the primary's reads go by what its leader has published. Serving the stream only up to what a leader has published should cure it. That is not built.

## Rules that were wrong

| The rule objected to | Why that is right |
| --- | --- |
| 23503 from a lone statement under a deferred key | The replay had not yet checked the deferred keys |
| A floor that had risen with the second workload's deltas | `retain_history` counts all the cluster's deltas |
| 2BP01 for `PURGE` during a backup; 25006 from a fenced cluster | Both are documented |
| 22023 from `await_applied` on a site in mid-promotion, for the other site's delta | It is not yet a standby. This is excused only during a promotion |
| 72000 for `FOR SYSTEM_TIME ALL` | A `TRUNCATE HISTORY` of that table overtook it, and is documented not to wait. This is excused only while one runs |

Findings 7 and 8 are excused in later runs, in just those circumstances.

## Not checked

- `cluster recover`, `cluster upgrade` and nodes of two releases; data of formats 1 and 2; reads of old deltas without a majority, beyond their being right.
- Real engines, TLS, roles and rights, named schemas, enums and the new types, advisory locks, `load --watch` and `--delta-size`, and `ingest` of CSV and Debezium's records.
- That a consumer holds retention back for just its `max_lag`; damaged increments and `--verify`; the scrub; placement by free room, and `sys.failure_domains`.
- That `READ COMMITTED` sees each latest delta. Only its commits were replayed.
- A standby that starts again by itself, and one with more than one catalog member or gateway. Nodes were added and removed only in clusters without zones.
- Names that were not synced: ext4 syncs them all with any file.
- Speed and size. The cores were shared and mostly saturated, at 10 to 60 commits a second, and the largest delta had 480,000 rows.
