# ClickHouse and Tarantool as engines

`engines/remote` asks one thing of a server: the mark must share the fate of the rows, and be read in the same step. PostgreSQL
has transactions for that, and Valkey scripts. ClickHouse has neither, and Debian's 18.16 does not sync, so a power loss can take any of its parts.

## ClickHouse: a chain of heads

What is atomic there is one insert of one block, and one read of one table. These were weighed by reasoning:

| Option | Why not |
| --- | --- |
| A table of published deltas | It outlives lost rows, and is read in another snapshot. |
| A mark row in the last block of a delta | It shows a lost last part, but not a lost earlier one, nor a request that a paused server takes after its retry. |
| A ledger row in every block, whose sum must match | Right, but every read sums a row for each insert ever made. Deleting old ones blinds it. |
| `query_id` as a lock around check and insert | It stops late requests, and not lost parts. |
| Purge and undo by `ALTER TABLE DELETE` | Asynchronous, and part by part, so a power loss could keep a row and lose its delete. |

So each block takes back the previous head row and adds the next, and the server's own merges collapse the pairs. Any hole or fork leaves other
than two heads, in the snapshot that has the rows. Purge and undo are blocks on the same chain. Nothing is prevented, and all is noticed; the price is a rebuild.

The first version used `CollapsingMergeTree`, which depends on the order of a row and its cancellation. The contract's backup by `INSERT ... SELECT` changed that order,
and heads came back to life. `VersionedCollapsingMergeTree` does not care.

18.16 cannot read in key order without sorting, so `ORDER BY ... LIMIT` for each page would be quadratic. The pages' ends come from one sample, weighted by bytes.
Its `system.tables` also fails with "table doesn't exist" when any table is dropped meanwhile, which at first passed for a lost copy.

It never counts as a disk. A current server can sync inserts, but that is a property of one server and of settings that a DBA can change, while the catalog goes by the role.

The makers' JDBC driver gave no result for `SELECT 1` on 18.16, so the plug-in uses the JDK's HTTP client and the format `Native`. A cut request in `RowBinary` commits its first rows.

## Small commits starved the rest

The fault test emptied the server under 320 busy copies, on four cores of a crowded machine. Copies came back at 1.7 a second, and it missed its 120 s.
An insert with its merges costs the server 3.2 ms, and a read of a head 0.6 ms. Each apply also read the lease's token twice, and each new copy renewed it in four
requests under one lock, behind 16 others.

| Change, each on top of the last | The same seed |
| --- | --- |
| Callers share a look at the lease, and a renewal, as in a group commit. Three small applies run at a time | Still failed: with history archived every few seconds, purges held the lock and the server |
| A server's copy drops history at most once a minute, and a small copy is scanned without a sample | The emptied server had its copies back in 40 s. Other waits took up to 109 s, and the last one failed: a round over the copies took 30 s, a copy lagged by two, and an open waited a third |
| Small applies queue in the host, 16 at a time, before they choose their changes or take a thread | Passed, with no wait over 75 s, at a load of 110 on the machine's 32 cores |

## Columns that come and go

On 32 cores the same test failed again. Copying the server's disk took 117 s, and 120 s after that a copy was still waiting to be rebuilt. The logs were full of moves of history, which were not the cause.
Samples of `system.processes` were: of 175 running statements, 107 were `ALTER TABLE ADD COLUMN`, 38 were `CREATE VIEW` and 4 were inserts. The workload adds and drops a column every 1.5 s. Each became four more files in every later part,
and changed the view, whose definition locks the 64 tables that the next `ALTER` needs. A catch-up made a step for each schema that it had missed, while it held one of the turns that rebuilds also use.

| Change | What it removes |
| --- | --- |
| Small deltas go in one step across schemas | A catch-up's cost no longer grows with the outage |
| A column that is already dropped goes in `sys_rest` | After 330 s a copy had about 12 dead columns |
| Merged parts go after 1 s, not 10, and a busy node gathers changes for 2 s | About 1,000 outdated parts became 350. Ten seconds were too few to outlast a power loss anyway |
| The views rest four times as long as they took | Their locks |
| Two small applies at a time while repairs queue | Rebuilds waited behind 16 of them at each request |
| One purge at a time, and one step a second while repairs queue | In thread dumps after an emptied server, 8.5 copies were dropping history beside the 7 being rebuilt |

The first four were measured together, on a crowded machine. The server had 50,000 files after 330 s of the workload, where it had had 79,000 after 90 s, and no sample showed an `ALTER`.
Half of its time is still the kernel's, making files: in 18.16 a part has at least 22.

## Tarantool

It has Valkey's layout: changes that are only added, and an apply as a chain of steps. Its one thread takes requests in order, so lookups wait for whatever
was let in before them. A node lets in four steps and two pages of 500 rows each, on connections apart from the lookups.

Values over 500,000 bytes are split, since the default limit of a tuple is 1 MB and a row may have 8. A read there sees commits that are not yet synced, so opening a copy writes its mark again.

The makers' driver works on Netty 4.2, but only its lower layer is used. The upper one decodes strings as text, its factory hides why a login failed, and its timers keep each reply in memory until they ring.

## Views for the servers' own users

A store knows the last delta that changed its shard, and not that later ones left it alone. So the node publishes, five times a second, the deltas that are covered and the mark that
each store needs for them. The view checks both. A server that is set back then fails the check, whichever of its tables went back.

Views of 18.16 take no parameter. Rows with `sys_from` and `sys_to` could not fail for a delta that is missing, so the view reads the delta from a setting that no SELECT uses.
Its dates stay numbers there, since its own types silently lose 1969 and microseconds.

In Tarantool the definition was at first in the function's body. Once an administrator had granted it to a reader, the node could not replace it, so it now lies in a space.

The first views gave no rows, and no error, in the moment before a new table's first stores were published. PostgreSQL and ClickHouse 18.16 both proved that such a view is empty,
and never ran its check. Each now has a branch that the planner cannot see through.

## Aggregates in the server

Translating expressions would bring each server's rounding, overflow and errors. So only a GROUP BY of plain columns with counts and exact sums goes down, and comes back as the
states that the executor would have saved. The gateway merges those as usual, and any overflow is still its own. ClickHouse's `sum` wraps around silently, so it sums in 128 bits, and
gets no column of over 18 digits. Nor may such a column be a key: a model tester crashed 18.16 by grouping by two. Filters are sent only as hints, and the hints are not exact, so a query with a WHERE is still aggregated on the node.

By itself this took the report from 1.4-2.4 s to 1.0-1.2 s in ClickHouse 18.16, where both ways are mostly the sort, and from 0.7-1.2 s to 0.2-0.3 s in PostgreSQL.

## What is still slow

A delta takes ClickHouse 2 to 3 times a bare insert, against a goal of 1.5. The server's counters showed that it sorted nearly every insert, because the two heads came last and belong first. Putting them first took
its time for two shards' 312,000 rows from 185 ms to 145, where a bare insert takes 120. On a crowded machine the wall clock did not show it. The node then spends about 100 ms on encoding and sending, which the bare
insert does not count, and each row carries its encoded key, five system columns and a NULL flag for each value.

PostgreSQL 15 takes about 14 µs of a core for each change, of which the node has 1. Its profile is flat, with no function over 5%. It deletes and re-inserts each replaced row;
a table of changes that are only added, as here, would spare that, but needs a migration.
