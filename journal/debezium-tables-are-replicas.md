# A table that Debezium feeds is a replica

## Foreign keys

The source runs each action and logs every row that it changed. `ingest` ran the action again, at another moment, and lost rows in either order of two topics. Seven bugs came of it, and 641 lines of patches did not end them.

| Option | Verdict |
| --- | --- |
| More patches within one topic | None can be whole, since topics have no order between them |
| A session switch that skips the checks, as PostgreSQL's replication has | It leaves orphans under a constraint that claims to hold |
| One ingest of all topics, cut at the source's transactions | It needs a connector setting and uncompacted topics, and a change of key is still a delete that cascades |
| Refuse an enforced key, and accept `NOT ENFORCED` | Chosen. A row then depends only on its own key's events |

JSON and CSV producers have run no action, so their tables keep their keys, and their records keep their order across all partitions.

## Repeats

Seen with Debezium 3.7.1: a repeat has the same `source`, the rows of one `COPY` share an LSN, and LSNs fall from one transaction to the next if the two overlapped.

| Option | Verdict |
| --- | --- |
| The highest place applied, for each partition | Records with no key are repeated into other partitions. A new server's lower places would be dropped. And 64 places do not fit in a fingerprint |
| Drop whatever is older than the partition's last event | Compaction may have taken the first copy for the sake of the repeat |
| Remember the events, and read them again from Kafka at a start | Chosen (`Repeats`). Nothing new is stored, and nothing unseen is dropped |

Dropping only some repeats is worse than dropping none: an old value would win. So after one is applied, those that follow it are too.
The cost is a second pass over each event on one thread, an eighth of the heap, and two minutes of records at each start. It has not been timed.

## Keys that two rows share

| Option | Verdict |
| --- | --- |
| Look up every created key | A query for each 500 inserts of any source |
| Compare a delete's old values with the table's row | Most sources log only the key, and rows that differ only in their keys look alike |
| Hold a transaction back until it ends | No event says that it has |
| Follow each key through its transaction, and ask for the old row only if a delete follows a create | Chosen (`SharedKeys`, `KeyUse`) |

A later ingest finds the old row in the delta before the create's. So a create begins a new delta if its key has just been changed and a delete may follow. A row that comes and goes within one batch is not written at all.

## Where the events hold no evidence

Each pair below gives the very same records, so no reader can be right for both. `ingest` stops, and the user states what is true of the source.

| One history | The other | The way out |
| --- | --- | --- |
| An update leaves a large `FLOAT8[]` alone | It sets the array to NULL | `REPLICA IDENTITY FULL`. If the row has NULL there, both agree, and nothing stops |
| A `TIMESTAMP[]` has two dimensions | It is NULL | `--flat-arrays` |
| A connector goes on with a `COPY`'s second equal row | It repeats its last event | A look at the source, and `--skip`. Any longer repeat shows itself, and is passed over |
| A row is new | It repeats an event that Kafka has deleted | The same. It cannot be a repeat if it committed after that event was applied |
| Deferrable keys 1 to 3 shift by one, and compaction leaves three tombstones and row 4 | One row moves from 1 to 4 | `--immediate-keys`. Tombstones expire, so any gap stops it |
| A gap held a tombstone that has expired | It held old values | A new table, or `--skip` |

Debezium 3.7.1 has a placeholder for arrays of text, JSON, UUID, bytes, dates, INT and BIGINT, and sent NULL for twelve other types. `INET[]` and `OID[]` are among them, and have the schemas of `TEXT[]` and `BIGINT[]`. So those two count as lacking one.

A NULL for a JSON column with no schema, or beside an old row that has NULL too, is usually just that. Treating it like the first pair would stop every user of `REPLICA IDENTITY FULL` who lacks `SELECT` or compacts. So `NullArrays` stores it, unless the row
has an array there, which under `FULL` it cannot.

The last delta's time does not show a lag, since an ingest that is days behind still commits. `Backlog` keeps the last time by which all was applied, and a label stores it with the next rows once the stored one is a minute old, or an eighth of the retention. Records' timestamps would not do for that: producers set them.

At first an ingest that may not read the topic's settings passed every gap, since transactions' markers are gaps too, and an update with an old row was not checked without `SELECT` or after compaction. Both now stop:
see [the one](bugs/ingest-misses-delete-unawares.md) and [the other](bugs/debezium-unlogged-key-change.md).

A `TRUNCATE` that Debezium skips, and a NaN that it sends as NULL, leave no mark. A later create of a key that the table has would hint at the first. But deferrable keys, old repeats and a table that was loaded ahead of its topic give the same, so that is not built.

## Tests

`FeedsTest.debeziumFeedsATableOnlyOnceItsForeignKeysAreNotEnforced`, and `aTableEqualsItsSourceThroughSharedKeysAndRepeats` with `ModelSource`. `ForgettingTest` for what there is no room for.
