# A second check of the promises

The fault test was written beside the code that it tests, so the two could share a blind spot. This check used another
client and another model, written from the design, the interface and the user docs without reading the product's code.
They use only pgJDBC and SQL, and are not in the repository.

## The promises, and how each was checked

| Promise | Check |
| --- | --- |
| An acknowledged write survives under its number | It is in the final `sys.deltas` or history, at the delta that its client was told |
| A refused or rolled back write saved nothing; only 40003 and a lost connection leave that open | It is in neither. That includes a `COMMIT` over a joined stream that was still running or had died |
| A label commits at most once, and one in neither `sys.writes` nor then `sys.deltas` has not committed | Writes in doubt were repeated or looked up, and committed labels were sent again |
| Deltas have no gaps, their times rise, and they never change | The final `sys.deltas`, against rows of it read earlier. Every delta with rows was sent by some client |
| A read at N gives the same rows from every engine, and staged rows are never seen | Committed writes are replayed in delta order, and every answer is compared at its delta, `sys_from` included |
| The later change of a key wins, and omitted columns keep their values, in joined streams too | The same replay. Streams overlapped in keys, named different columns and ended in reverse order |
| Indexes, `shard_by` and archiving change no answer | The same replay, while indexes were dropped and made and history moved |
| The latest delta is fresh through any gateway, and writes keep their real order | A read's delta is at least, and a write's above, every delta that any client knew before it was sent |
| One open write for a table; snapshot isolation | No commit falls inside another's hold, or between a transaction's read and its change |
| Small statements pass each other and lose no update | Counts and `RETURNING` match the replay. A table with only statements by key never gives 55P03 or 40001 |
| `lock_timeout` queues | No 55P03 comes before it has passed |
| 72000 comes exactly below the retained history | Against the truncations asked for, and those acknowledged |
| `sys.events` is complete and kept | No gaps or changes; one event for each acknowledged tag and none for a refused one |
| Errors are documented, and the cluster heals | No other SQLSTATE. At the end every table takes a write, `await_applied` returns and no copy is fenced |

A second workload, added later, checks these too:

| Promise | Check |
| --- | --- |
| `RESTORE` and `REVERT` give back the old rows under today's columns, and write only what differs | The replay, with `RESTORE`'s count and the number of keys that `REVERT` skips |
| A read has the columns of its delta; old versions show a new column's default; a name used again shows no old values | The replay gives each column an id. Names and values are compared, also through prepared statements |
| A dropped table's deltas stay readable, and 42P01 comes only where it did not exist | One table was dropped and made again about every 20 s |
| Changing engines or members changes no answer | The replay, while tables moved between one and four engines and nodes were replaced |
| `load` exits with 0 and its delta, or with 1 having saved nothing; a label loads once, and refuses other files; `--replace` stores only differences | Loads of one to three files were killed at random, repeated, and repeated with another file. `sys_from` shows what was stored |
| A backup is fresh and whole, also if it was cut off and resumed | It was restored into a smaller cluster. Every engine's answers at four deltas go through the same replay; `sys.deltas`, `sys.events` and rights are compared |
| `GRANT`, `REVOKE` and a new password count on every gateway once acknowledged, also in an open write | A user's reads, writes and 42501s against the rights that it could have had meanwhile |
| `retain_history` deletes nothing early, and stops at a tag | Each 72000 against the latest delta just after it; reads at tags |
| Every type comes back as it was written | All 13, with their extremes, NaN, -0 and awkward text, also in filters, indexes and `CHECK TABLE` |

## Method

Six tables had from 8 to 400,000 keys. Two had a key of two columns, one of them with `shard_by`, and one was in only two
engines. About 45 connections, on random gateways, sent writes of 1, 100, 1,000 and 200,000 rows: alone, in transactions
and in three joined streams. They read by key, first key column, index and range, and with scans, sums,
`SYSTEM_TIME ALL`, `changes()`, times and `CHECK TABLE`, at the latest delta and old ones, on each engine. One
transaction in 25 lost its connection during `COMMIT`. For 15 s in every 100, 240 more connections overloaded the cluster
(16 or 32 on one machine). `max_wait` was 5 s.

Twenty violations were planted in a record, one at a time, and the checker caught each. Among them were a changed value,
a row missing from an index, an overwritten omitted column, streams in the wrong order, a stale read, a lost commit, a
lost update, a label used twice and a lost event.

The second workload has five tables of 120 to 30,000 keys, of seven types, and about 20 connections. It changes a column
and undoes something about once a second each, and a table's engines every 7 s. Two tables have history policies. It ran alone or
beside the first. Twenty-four violations were planted for its rules, and each was caught. Among them were a `RESTORE` to another
delta, a lost rename, a missing default, a load saved twice, a stale backup, a write after `REVOKE` and a 72000 under a tag.

## Runs

On machines, seven of 2 cores held 3 catalog members, 3 gateways and 8 engine nodes, with TLS. An eighth ran the clients
and MinIO. On one machine, the 13 default nodes had 600 MB each and shared 4 busy cores.

| Commit | Where | Seconds | Faults | Deltas | Rows | Reads | In doubt: saved, not saved | Finding |
| --- | --- | --: | --- | --: | --: | --: | --: | --- |
| eaf67d6 | One machine | 100 | A kill | 892 | 1.7 M | 6,571 | 3, 0 | 1 |
| eaf67d6 | Machines | 40 | None | 731 | 0.9 M | 6,296 | 6, 1 | |
| 26d08c9 | One machine | 420 | 8 kills, pauses, wiped and old disks | 8,916 | 8.8 M | 49,796 | 22, 6 | 1 |
| 26d08c9 | Machines | 540 | Power loss of one and of all, wiped disks, slow disks, a mute machine, a pause, a clock step | 20,234 | 21.5 M | 237,779 | 76, 21 | 1 |
| 18d32a9 | One machine | 480 | 11 kills, pauses, wiped and old disks | 9,684 | 11.1 M | 50,119 | 29, 18 | 1 |
| 18d32a9 | Machines | 500 | Partitions both ways and one way, cut links, 45 s away, old disks, lost packets, a clock step, power loss of all twice | 22,405 | 18.1 M | 221,860 | 62, 23 | 1 |
| 5e49d2b | Machines | 470 | Partitions, cut links, slow disks, a pause, a clock step; power loss of all twice, coming back with an engine machine wiped, and once a catalog member too | 18,690 | 13.5 M | 147,691 | 66, 80 | |
| 3b00c39 | Machines | 480 | 28 at random: power loss, partitions, cut links, clock steps, a pause | 27,156 | 18.4 M | 222,546 | 104, 66 | 2 |
| edad46b | Machines | 270 | Partitions, all disks slow, a wipe, a pause; power loss of all, coming back with old disks on an engine machine and a catalog member | 5,131 | 7.3 M | 52,970 | 23, 14 | 2 |
| 3ce7963 | Machines | 270 | Partitions both ways and one way, a cut link, a clock step, a slow disk, power loss of one; and of all, coming back with an engine machine and a catalog member wiped | 6,849 | 8.7 M | 60,860 | 35, 19 | |

The checkout moved to 5e49d2b near the end of the third run on one machine, so its last restarted node may have had that code.

These runs had the second workload (2), the first (1) or both. Each with the second also restored a backup taken under its load and
faults; in all but the first, that was killed two or three times and resumed. On one machine the nodes had 700 MB, and the whole run was
paused several times for up to seven minutes.

| Commit | Where | Workload | Seconds | Faults | Deltas | Reads | In doubt: saved, not saved |
| --- | --- | --- | --: | --- | --: | --: | --: |
| 0b372c7 | One machine | 2 | 240 | Kills, a full disk, the cold store away, a node replaced | 3,767 | 10,287 | 1, 12 |
| 5a5a255 | One machine | Both | 360 | A wipe, two full disks, a dead node replaced, all killed, flipped bits | 4,938 | 17,238 | 12, 59 |
| bb0de82 | One machine | 1 | 240 | A kill, a pause, a full disk, flipped bits, the cold store away, a catalog member and a dead node replaced | 6,949 | 29,008 | 25, 20 |
| ca57e47 | One machine | 2 | 200 | A kill, a full disk, flipped bits, the cold store away, a dead node replaced | 2,419 | 6,788 | 0, 6 |
| 43d612d | One machine | 1 | 120 | A kill, a pause, a catalog member wiped | 3,005 | 12,293 | 19, 0 |
| de1024b | Machines | Both | 300 | Power loss of one and of all, a wipe, partitions both ways and one way, cut links, a clock step, a full disk, a hung bucket, a pause | 7,513 | 50,725 | 18, 92 |
| de1024b | Machines | Both | 360 | A node added and one removed; two of three catalog clocks a day ahead; cut links, partitions, a slow disk, lost packets, a full catalog disk; power loss of one, and of all, coming back with old disks on an engine machine and a catalog member | 7,880 | 51,980 | 22, 64 |

The machines ran a build of 668ff5f, whose product code is that of de1024b, the last of this round. In the last run a mistake
in the check's own `cluster.yaml` kept the added node from starting for three minutes.

After the last fix, a2848049 ran both workloads for 240 s on one machine. It had four each of kills, pauses, wiped disks and old disks, half of them
on catalog members. Its 22,855 deltas and 160,841 reads gave no finding; of 33 writes in doubt, 28 were saved. That run had no partition, power loss or full disk.

## Findings

No run had a wrong answer, a stale read, a lost or doubled write, or an undocumented SQLSTATE. No node stopped
by itself, but for those that were removed and a catalog member whose disk was full, which came back. After a power loss of all, commits resumed in 20 to 30 s.

1. **Small statements refused each other.** On eight contended keys, statements by key got 55P03, up to 736 times in a run and
   with no fault. One that has a label or has lost four times takes the lock, and the others gave up on it. Fixed in
   04aa2b4, and not seen since. They now wait, and get 55000 if `max_wait` passes, which the overload still caused.
2. **The checker's own rule was too strict**, twice. A statement by key got 40001 after its gateway had been cut off or paused
   for 12 s. The catalog had rolled its write back, as documented, and nothing was saved.
3. **Catching up is slow on a saturated machine.** In the last run, after the power loss of all with old disks, reads by key got 55000 while no copy
   of their shard had caught up: for about a minute in tables of four engines, and until the load ended, three minutes on, in the table of two. One of that
   table's machines had 2 cores, three nodes and 2,000 copies, and lost power again meanwhile. All had caught up 31 s after the clients stopped.
4. **`cluster remove` gives up when the whole catalog is down**, with exit code 1 and "Connection refused". The node stayed marked as leaving, and the
   same command then finished the removal.
5. **`ISOCHRON_JAVA_OPTS=-Xmx1g` kept gateways and engine nodes from starting** at 2b18553, since their `SoftMaxHeapSize` was larger. `restore` then waited two
   minutes and said only "Connection refused". Mended since.
6. **`isochron node ... --print-jvm-options` is refused** at de1024b, though `docs/operations.md` gives it: the option "should be specified only once". Mended since.

In the first run the checker also objected to a 72000 inside a transaction whose delta had been truncated since. That
answer is right, and the rule was corrected. So was a later objection to a 72000 for a read of the latest delta that took 15 s, and
that a truncation overtook.

## Changed tests

The changes to existing tests from c05cd8d to 3ce7963 were read for looser limits, timings, workloads and seeds.

| Test | Change | Verdict |
| --- | --- | --- |
| `RowEngineTest.readingTheLatestDeltaCostsNoMoreAsHistoryGrows` | A scan may read 3 times its first cost, where it was 2 (d856afe) | **Weaker** |
| `MemoryEngineTest` | No longer shows that closing a copy frees its memory, or deletes and writes again one of two keys with the same tag (d856afe) | **Weaker** |
| `ChunkQueueTest`, new since c05cd8d | The queue may be 100 ms, where it was 21 to 60, and a smaller write may take 250 ms, where it was 150 (4b6bb38). The transport's window, which took over that bound, went in d726f11 | **Weaker** |
| `CopyTest.everyShortcutGivesTheRowsOrTheErrorOfTheGeneralWay`, new too | 2,500 cases, where it had 4,000; some are now mostly NULL (5b29e04) | Fewer cases |
| The oracle's `Round` | Excuses 53200 if PostgreSQL shows a step of 50,000 rows. Queries that every engine refused count towards the 1% that may be | Narrowly weaker |
| `HealingTest`, `StampedLayoutTest`, `CsvTest`, `StageServerTest` | Follow deliberate changes: a full memory engine, later merges, one decimal mark for a load, one memory budget | As strict, for the new behaviour |
| `BackupTest` | Reads one key's history a version at a time | As strict for backups. It no longer reads all those large values in one scan |
| `ProtocolTest.nothingRunsBeforeTheLogin` | Allows the refusal before or after the request for a password, and checks the second order by itself | As strict |

The rest were renames, additions, or went with the code that they tested. The first three have since got their old bounds and cases back.

The changes from f4f9400 to b21fb53 and the last one to the oracle were read in the same way.

| Test | Change | Verdict |
| --- | --- | --- |
| `HistoryMoves`, in the fault test | The writer that is killed was always `row` or `column` (f3ca2e7) | **Narrower**; reverted in b21fb53 |
| `ColdHistoryTest` | A throttled engine gets a `max_wait` of 2 minutes, where it had 30 s (1ac35e5) | Looser in time, for a sound reason. The answers checked are the same |
| The oracle's `Round` | A query on which PostgreSQL spends 20 s is not compared, and counts towards the 1% that may be refused (47cf748) | Narrowly weaker |
| The oracle's `Summaries` | A `string_agg` window has an unbounded frame only over one small table (47cf748) | Narrowly weaker: it no longer asks what got 53200 in seed 915505 |
| The oracle's `RandomSelects` and `expressions.txt` | Under a condition or a join, keys of grouping sets are selected as `coalesce(key, null)`; a first boolean operand is cast | As strict in answers and order. Bare keys of grouping sets are now compared only without a condition |
| `GateTest` | Damages a file of history that all three members have, not the last of one | As strict for what can be healed |
| `BackupTest` | The backup under writes and truncation is now a resumed one | As strict in what it compares. A backup that begins under them is no longer in that test |
| `Historian.requireNoOrphans` | Ends only the moves that have stopped adding files | As strict: the store must still equal the catalog's list |
| `OvertakenGuessTest` | Takes a fresh state of the catalog | As strict |
| `Switchboard` | Closes the quietest connections when it nears its limit on files | Adds a fault |

## Not covered

- The real engines, views, `PURGE`, policies by time, `cluster recover`, upgrades from format 1, Parquet and untidy CSV for the loader, `export`,
  values in the binary format other than BIGINT, and any join but one simple one.
- Backups to a bucket, and a restore onto several machines or under faults.
- Catalog members added or removed on machines, gateways added or removed, and flipped bits in the catalog, in stages or in cold files.
- Whether each 55000, 42703 or 0A000 was necessary. They were only shown to have saved nothing.
- A label was found absent after an unknown outcome only a few times, so that rule has little evidence here.
- Speed and size: the machines were saturated, at under about 100 commits a second, and about 25 with both workloads. Paths that only millions of
  rows take, such as a move of history in several pieces, were hardly reached.
