# Real servers behind the engine interface

The interface assumed that nothing changes a copy behind its engine's back, and that a cursor can keep
its files. A server breaks both: it can be flushed or set back between any two calls, and a snapshot
there costs a connection and locks. `Engine` and `Copy` did not have to change. One class,
`ServerEngine`, keeps their promises on top of a smaller interface, and the host learnt one error:
"open this copy again".

## Noticing a loss

| Option | Why not |
| --- | --- |
| Compare the server's run id or timeline on connecting | `FLUSHALL`, an eviction, `TRUNCATE` and `pg_restore` leave connections open. |
| Poll | Wrong answers until the next poll. |
| A table or key of applied deltas, read with each request | It can outlive the rows: Valkey evicts key by key, and a restore loads table by table. |

So the applied delta lies inside the thing that can be lost: a row in each of the two tables, and the
first member of the one sorted set. A read gets it in the same statement or script as its rows. A row
that a DBA has to skip is the price.

That still accepts a backup from before a rebuild, with the bad row that caused the rebuild, or a delta
that a recovery of the catalog lost. So each rebuild gets a random token, in the store's name and on
the node's disk.

These options were weighed by reasoning. `ServerContract` has a test for each kind of loss.

## Cursors

A cursor inside a transaction would hold a connection for each of up to 4,096 scans, and a lock that
makes `ADD COLUMN` wait, with every later reader behind it. `WITH HOLD` reads the whole shard for a
`LIMIT 1`. But versions never change, so pages read at different times agree, provided that nobody purges
or drops them meanwhile. `Pins` puts those off. A scan pays for this by walking an index.

## No staging table

The plan was the peer's: COPY into an unlogged staging table, then MERGE. But the host's stage has
already made each delta whole, sorted and free of repeats. One shard of the benchmark's size (780,000
rows, 156,000 changes) on PostgreSQL 18, on a machine too busy for more than a ranking:

| | Time, relative | WAL |
| --- | --- | --- |
| COPY to staging, `MERGE … RETURNING old.*` into the history (3 deltas) | 1.1 to 1.5 | 62 to 71 MB |
| For each batch, `DELETE … RETURNING` into the history, then COPY straight in (5 deltas) | 0.9 to 1.1 | 60 to 64 MB |

The second is no slower, needs no version 18, and has nothing to truncate after a one-row commit. It
gives up in-page updates, so it leaves more for autovacuum.

## Valkey

A hash of current rows would need a read before each write, to move the old row to the history, and a
second key for ordered scans. A sorted set of changes that never change needs neither, and a lookup
costs a logarithm. An apply is a chain of scripts, each of which names the one before. Without that, a
server set back in the middle of an apply would take the last step, and claim a delta that has a hole.

A first draft purged whichever members a page showed to be dead. Set back between two pages, the server
would have kept a row and lost its delete. The script now removes only a key's oldest member.

## Healing on a busy machine

The fault test of these engines failed once in the whole suite. Five at a time on 32 cores, four of five missed the 120 s
in which an emptied PostgreSQL must have its 320 copies back. One alone on four cores missed it too. Nothing was stuck.

| Change, each on top of the last | Four cores, the same seed |
| --- | --- |
| None | Not run; five at a time gave about 0.7 copies a second |
| The schema is made only when missing, a group of small deltas is one transaction, and a read that finds a table gone keeps its connection | About 2 copies a second: still failed |
| The node's threads keep the usual niceness and slice | All back in 18 s |

Our first guess was the lock around `CREATE SCHEMA`, which each new copy held while it queued behind every apply. That was
real, and small. A thread dump showed the rest: 13 of the 16 write connections belonged to purges at niceness 19.
Such a thread asks for a slice of 20 ms, and on a busy core waits many times that at each wake-up. Work that computes pays
once a slice. Work that talks to a server pays at every round trip, and holds a connection and the mark's row lock meanwhile.
