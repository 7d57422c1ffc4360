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
