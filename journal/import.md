# Importing from PostgreSQL

`pg_dump | psql` into Isochron gave 29 errors on a schema of 61 tables, lost six of them, rebuilt each keyed table after its load, and gave tables of 200 rows 64 shards.

## Going on after a crash

An exported snapshot ends with the connection that holds it, so a second run sees a newer source.

| Option | Verdict |
| --- | --- |
| One transaction for everything | Never mixes, but a crash loses all the work |
| A replication slot, to bring the copied tables up to date | Needs `wal_level = logical` and a right to replicate, and a forgotten slot fills the source's disk |
| A delta for each table, and on a second run compare each with the new snapshot | Chosen. It costs one more read of the source's finished tables. A busy table is copied again |
| A delta for each range | Would save part of a huge table, but the pages of a changed table cannot be matched to the rows that they gave |

What the import made is listed in a table, with ids and not only names. Each filling delta has the table's checksum as its fingerprint, so a later run can tell its own rows from another's.

## What carries over

A list in the tool of what the cluster supports would go stale. So each definition is tried on the cluster under a savepoint, and the transaction is rolled back. That runs every definition twice.
Only what the cluster would accept with another meaning is decided in the tool: the types, and what rests on a column that became text, on a nondeterministic collation or on a parent table.

The checksum is of the bytes that PostgreSQL sent, and the cluster computes its own from the stored values. So any value that it read otherwise fails the import. One engine is asked for each shard,
since `CHECK TABLE` hashes every row four times and waits for every engine.

## Speed

The aim was twice the speed of `pg_dump | psql` into another PostgreSQL. It was met at 30 million rows, and missed at 3 million.

The source had shipments, half as many invoices, customers, and 58 tables of 200 rows with serial keys. It had two foreign keys, a check, a unique constraint and an index.
Both PostgreSQL 18 servers (`shared_buffers` 1 GB, `max_wal_size` 8 GB, `maintenance_work_mem` 512 MB), the default cluster of 13 nodes and the clients ran under `taskset -c 8-15`, in turn.
Other work crowded the machine, whose load was 80 to 320. That favours the side with more threads, so the ratio of the wall times may be lower on idle cores. CPU-seconds cover the client and all its servers.

| Source | Tool | Seconds | CPU-seconds | Stolen from those cores, s |
| --- | --- | --- | --- | --- |
| 30 million rows, 2.8 GB | `import`, into a warm cluster | 34.6, 33.6, 34.4 | 178, 161, 163 | 3, 6, 21 |
| | `pg_dump \| psql` | 99.3, 107.9, 104.4 | 152, 166, 161 | 11, 51, 35 |
| 3 million rows, 279 MB | `import`, as a new cluster's first work | 46.3, 44.2 | 249, 256 | 1, 2 |
| | Its second | 21.1, 28.1 | 98, 131 | 1, 2 |
| | Its third | 15.7, 16.3 | 52, 60 | 0, 2 |
| | `pg_dump \| psql` | 9.6, 10.3, 8.8, 10.0, 8.8 | 13 to 14 | 0 to 8 |

- In the third small run, the rows and their checksums took 3.5 s of 16.3. Most of the rest was about 240 definitions, run twice and one after another, at about 20 ms each.
  Sending several definitions as one entry of the catalog's log should help most, and was not tried.
- A new cluster's nodes still compile and warm up, on the same eight cores.
- Both of the second runs stood for 10 s before their first line, right after 61 tables had been purged. The cause was not found.
- `pg_dump -j` with `pg_restore -j` was not timed.
