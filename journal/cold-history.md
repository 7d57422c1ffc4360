# Cold history

## Who joins cold to hot

The design has each read carry the horizon it planned with. We put the join inside the host instead, cut at the copy's
own floor. Fragments, ordered resumption, CHECK TABLE and rebuilds then needed no change, and a copy that has dropped
nothing answers without the cold store.

That is right only if a copy has applied its floor. `Rebuilds` did not ensure it: it took a snapshot at the last
released change but gave it the table's horizon as its floor, which can be later. So a copy now drops no further than
its shard's last released change (`Table.droppable`). The price is that an absent node delays the freeing of space, for
as long as it delays the release of stages.

## Telling orphans without a clock

Deleting unlisted files after a timeout can delete those of a paused move that then commits. We thought of a catalog
entry to begin each move, but then a dead mover holds a lock. Instead files are named after the table's epoch, which is
also what the recording entry compares. Time only decides when to end an epoch, which costs a slow move a new start and
nothing else.

## Moves as scans

Exporting and confirming are two more programs of a scan, so they inherit its polling, its fencing and its way of
telling a busy node from a dead one. The files are read back on the second machine, which also catches a folder that
the machines do not really share. Since a scan sees cold versions too, rewriting cold files is the same move.

## Parquet

In earlier trials parquet-java wrote 1.2 million five-column rows a second on a core, a row at a time, and needed 20 MB
of jars with stand-ins for Hadoop. Hardwood's writer was a beta that only its own reader had checked. We tried neither
here. We take Parquet's metadata structures from Apache's `parquet-format-structures` (0.9 MB), and write PLAIN pages
straight from vectors. Reads use an index of our own, which ties each page's checksum to the catalog. DuckDB read every
type rightly at the first try.

Zstandard at level 1 in place of 3 made the files 6% larger (349 MB against 330 MB for 9 million versions). We expected
a clear saving of processor time, and could not see one through the noise of a shared machine: 3.9 and 4.0 µs a version.
A later profile did: compressing took 5.0 s of 27 for 9.4 million versions at level 3, and 3.3 s at level 1. At full size
the files grew from 2.69 to 2.80 GB, and we took level 1.

## Pace

With one shard for each engine node, moves ran at 1.3 to 2.2 million versions a second; with two, at 1.8 to 5.2 (Zstandard at level 1; the best run
had warm nodes and a load average of 37), and at 2.6 to 3.6 with level 3 and a load average of 50 to 65. The
machine's load differed between runs, so this ranks them only weakly. At two, latest reads on that overloaded machine
suffered badly (p99 610 ms). Keeping moves off the memory engine gave 57 and 496 ms in two runs, which proves little.
The policy's pace, two shards with rests, gave 8 to 11 ms against 4 to 15 without a move. Those runs were all
on a shared machine.

## At full size

The first run of `./isochron bench --history`, on an idle 32-core AMD EPYC, moved 103 million versions at 4.3 million a
second, short of the 5 million we want. Latest reads had a p99 of 4.58 ms during the move, 3.08 beside old scans alone, and
1.00 idle. After 1,000 deltas the analytic engine's scan was 1.67 times as slow.

**The move.** Encoding each row for the digest took about a sixth of the processor's time, so it now goes by columns. The scan
also read the versions that had begun but not ended, only to drop them; a bound on `sys_to` now leaves them in the engine.
With Zstandard at level 1, the work fell from 2.9 to 2.1 µs a version (one profile each, on a busy machine). What is left is
flat: compressing is the largest part, at 17%. Two runs then gave 5.2 and 4.4 million a second, the second on a busy host.

**Reads during the move got worse**: a p99 of 16.3 and 14.5 ms in those two runs. We do not know why. Other changes to the
cluster came in between, and the earlier figure rests on one run. We tried two things from outside, once each:

| Bulk threads | Idle p99 | With old scans | Moving | Million a second |
| --- | --- | --- | --- | --- |
| Scans and moves in the idle scheduling class | 1.16 | 3.31 | ran out of time | |
| Scans, moves and merges on 12 cores, not 22; 66 million versions; a quiet host | 1.18 | 1.97 | 5.07 | 6.0 |

We had expected the idle class to cure what scans do, and it changed nothing. Fewer busy cores seem to, and cost the move
nothing, so we suspect that the virtual processors share real cores. The smaller table and the quiet host may explain it
as well. Untried: fewer shards at once, and dropping no history until a move's last step, since the merges that free one
step's space run beside the next step, on the nodes that serve lookups too.

**The analytic scan.** All parts were merged only once the newer rows outnumbered the oldest. After 32 deltas an eighth
now suffices, which leaves a few large deltas as cheap as they were. That gave 1.49. A profile then showed every scan
decompressing `sys_from`, because a merged part claimed deletes that it no longer had; without that, 1.47. Each is one run, and
the benchmark changed too: it now warms up and takes the median of 21 scans, not 7. We considered merging a table because it
is being scanned, and did not: dashboards would have a large table rewritten after every delta.

The main job's deltas are 35% inserts, which would have needed about 45 GB for this much history. So these deltas have none.

## A node that cannot reach the store

58030 from one node used to end a read, though another copy might have the mount, or not yet have dropped the versions.
It is now a refusal like any other. Waiting out `max_wait` for a store that is down for everyone would only hide the
cause, so the read fails as soon as every copy that is up has said 58030.

## The changes of a few deltas

Cold files are in key order, so each row group spans nearly all deltas, and its least and greatest say nothing. A few
intervals for each group would fail in the same way under many one-row deltas. So each file has an exact index from deltas to
groups, in pages. In the test, one delta's changes take one group of 25.

The versions that began below the cut and still live are in the engine. We could have scanned it for changes from before its
floor, but that costs all the changes up to the cut. It gets a bound on `sys_from` instead, which the four engines now heed.

Reading the engines showed that hot `changes()` was not cheap either: the row, memory and analytic engines merged the whole shard
first. They now look in older runs only where a newer one has a key. Merged runs have no index by delta, so there the deltas
of every row are still passed over.

## A step was not bounded

A step looked at the next 4,096 deltas, and if those had under 50 million changes it ran to the horizon, however far. It now
reads on. One delta is never split, so a step can exceed the limit by one delta.

## The scrub

A share of one thread's time, as for the engines' files, would read the more from a bucket the faster that is, for ever. So
the pace is in bytes. Its findings go into the catalog and not only into a log, so that they outlive the node and any gateway
can show them.
