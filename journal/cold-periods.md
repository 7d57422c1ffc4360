# Cold history in periods

## The problem

Cold ranges are cut by `sys_to`, so a version that was valid at an old delta may be in any later range. On the release of format 2 we gave a table of
10,000 rows 130,000 versions a "week" and archived each week (three shared cores, C1 only, medians of 31). A scan of one delta of the first week took 29 ms after two weeks
and 94 ms after forty. A lookup of a busy key did not grow (2.4 and 1.3 ms), since the first range has it. One node scrubbed at most 181 GB a day, while 196 GB arrive.

## What a snapshot is

The engine's own rows already end the walk through the ranges. A snapshot is the same thing at an earlier delta: every version alive there, with no `sys_to`. A read that ends by that
delta would show the `sys_to` as current anyway. So it is a range whose two deltas are equal, written and confirmed by the same move, and scrubbed, listed and swept by the same code.

We could instead have cut each version at the period's end and stored its rest in the next, which makes a period whole by itself. But history queries
would have to stitch versions together again, and outside readers would see ends that never happened. As it is, snapshots only repeat versions. No rewrite reads one, a damaged one is
deleted and made again, and backups leave them out. The documented DuckDB query still holds, because its bound on `sys_to` excludes them.

## When a period closes

The review proposed a week. For a quiet table of three billion rows that is 80 GB a week to save nothing, and for the main job's table a scan would read 1,000 times the table. So
a period closes by size: at ten times its snapshot. Rows alone would not do: 20 quiet rows of 20 KB beside a busy counter make a snapshot
with few rows and most of the bytes. The catalog knows neither number, so a copy weighs the snapshot, compressing a sixteenth of it, and gives up once it is too large.
It is weighed again when the period has grown by a quarter.

The bytes are compared before the period's ranges are joined. Versions of one key compress better side by side, so the share can end above a tenth.

Old files are regrouped from the newest period backwards. Each snapshot is then read from one period, where going forwards would read all later history each time.

A period of over a billion versions stays several ranges. One move for 30 billion would hold up the table's archiving for hours, and a change of leader would lose it.
The catalog also keeps 300 bytes for each listing of 512 files. A listing of listings would make that one record, at the price of another level to read, mark and mend; it would save some 25 MB in seven years.

## Two epochs

A table had one epoch, so of two moves the second to end began again. With short rewrites that was bearable. A regrouping would have starved a long `ARCHIVE HISTORY`, so at first the leader asked the
gateways and held back (commit b55fb245). The first run of `bench --years` then closed no period in 52 weeks, since a statement was nearly always running. Archiving after every load would have done the same. Rewrites now have an epoch of their own, and the asking is gone.

## Tags

We first meant to keep a tagged delta as a snapshot. But 84 month-ends of a quiet table would then take 84 times the room that keeping every delta does. So ranges
are thinned instead: a move leaves out the versions that no tag sees. A version that ended in a range is seen by an earlier tag only if the last such tag sees it, so
dropping a tag rewrites only the ranges up to the next.

The engines can drop only a prefix of history. Teaching nine of them holes was the other way to free hot versions; moving what the tags see to the cold store needed no change in any.

A scan now says what it needs. `changes()` and `RESTORE` need only their two ends, so they work from a tag. A copy that catches up needs every delta, and is refused and rebuilt.

## `sys.cold_files`

It read ahead as far as a rewrite could join, which failed past 65,536 files, and periods join far more. It now reads a whole table into a spool, and when a listing has gone it reads only the ranges that are new.

## Measurements

All are single runs, and small: the day had 100,000 rows, and the 365 weeks 7,300 deltas in place of 1.8 million. [A later entry](history-at-length.md) has longer ones, and what became of the misses here.

**Regrouping.** Seven ranges that the release of format 2 had written became three periods within 45 s of the upgrade, with the same checksums, lookups and history. The snapshots were 4 to 7% of their periods' bytes, and the store grew by 2%.

**Small periods closed too slowly.** At the policy's pace, with its rests, one closed for every five weeks that the benchmark archived. A move of under a million versions now takes no rests and twice the pieces; then one closed for every two, which was as often as they were due.

**The heaps did not level off** in the day: 0.33 to 0.45 GB. Histograms of two engine nodes showed the cached indexes of files that rewrites had read and then deleted. The cache is bounded, but they were of no use, so moves no longer fill it. That did not cure it: a second run, cut short, went from 0.36 GB at delta 120 to 0.40 at delta 420. The benchmark's own scans of cold deltas fill that cache too. Untried: dropping a file's index when the file goes.

**The catalog after seven years** of the main job, built as records alone: 36,800 periods with 147,200 listings weigh 42 MB of the 134 that a default member allows, and decode in 0.3 s. An entry that changes the ranges passes over them all, which took 65 ms on that machine. A rise of the floor now does so only when it drops a range.

**Reads while versions go cold miss their targets**, of 1.5 times the idle p99 for latest reads and 3 times for old ones. `bench --history`, with 8,000 reads a second, on eight cores of a busy host:

| p99, ms | Versions moved | Latest: idle | Moving | Old: idle | Moving | Freeing the disks |
| --- | --- | --- | --- | --- | --- | --- |
| `ARCHIVE HISTORY`; moves and cold lookups in one pool | 14 million | 1.33 | 187 | 1.57 | 16.5 | 168 |
| The same; moves nicer, and lookups in a pool with short slices | 14 million | 1.13 | 11.5 | 1.66 | 12.8 | 108 |
| Those pools, and `hot_history` | 9 million | 1.17 | 7.1 | 1.78 | 12.2 | 19.8 |

The host's noise is large: with nothing moving, the latest p99 afterwards was 4.2, 0.95 and 2.4 ms. So the first two rows do not prove what the pools gain. We suspect that the last column is a node's first cold lookups, in code that is not yet compiled.

**The scrub.** One thread read and hashed files that had been dropped from the page cache at 122, 1,170 and 358 MB/s in those three runs. At 22 bytes a version, seven years take one such thread 4 to 39 days, so eight nodes need a third of the worst speed to finish in 14. This times the files alone, in a folder; `ScrubRoundTest` checks the pace. A bucket was not timed.
