# Following and ingesting

## The problem

A program that wanted every change had to poll, call `changes()` once for each delta, and look old values up itself. Each call scans every
shard, so it managed about 50 deltas a second. Nothing kept its history from retention, and nothing read Kafka.

## Where a follower reads

| Option | Verdict |
| --- | --- |
| The standby's stream of deltas | Not built. It needs the cluster's secret, where a follower should need only `SELECT`. Its stages have no old values, and are released within seconds |
| JSON made in the gateway | Not built. It would put all that work beside the point reads |
| SQL, with the JSON made by the client | Chosen. The engines' scan of changed versions, which the standby also falls back on, already reads the old version to compare it |

Three things make SQL quick enough.

- **`each_change()`** is that scan without the folding, so a round costs one query for each table, however many deltas it has. At 1,000 commits a second on three
  cores the worst lag was 0.4 s for one table and 0.8 s for 60.
- **Unchanged shards are not scanned.** By itself, on three saturated cores with 60 tables and about 600 commits a second, it took the median lag from 1.6 and 3.8 s in two runs to 1.0 s
  in one. The machine was noisy, so that is a direction and no more.
- **A large delta streams** on eight connections, with no sort. The client's 1.5 µs a row is small because COPY's escapes are nearly JSON's.

A query of named deltas gives its rows in one order. So a lost connection is made again and passes over the rows that it had, under a checksum, and a dead gateway repeats nothing.

A rebuild is given as deletes and inserts. One "truncate" event would be shorter, but a compacted topic, and any reader that knows only rows, would keep the old keys.

The first version failed on a table of over 830 columns, whose old and new values passed the limit on a target list. Queries of changes now have twice that limit.

The two streams were later compared for logic written twice, by reading and by a search for repeated lines, and none was found. They share the consumers, their hold on retention and the engines' scan of
changed versions. What differs has to: one has packed rows and every definition under the cluster's secret, and the other old values of some tables under a user's rights.

On three busy cores, 9.5 million updates took 23 s to a pipe and 31 s to Kafka, and `ingest` took 310,000 JSON records a second. The same code on eight quiet cores [met the aims](../docs/performance.md#following-and-ingesting)
of 20 s and 500,000, so nothing was tuned. Kafka is the nearest to its limit, and most of that time is the command's own CPU.

## Where positions live

**Out.** Only Kafka can know whether its transaction committed, so the position is the metadata of a group's offset, sent in that transaction. The catalog's position follows it, and only
serves retention. Reading the topic's last `end` event instead would mean searching back through millions of aborted records. Offsets expire, so a follower renews its own, and one that finds none refuses to guess.

**In.**

| Option | Verdict |
| --- | --- |
| A table of offsets | Not built. It needs the right to create one, and a table has one writer at a time, so all ingests would queue for it |
| New state in the catalog | Not built. A restore to delta N, a standby and a recovery would each have to rewind it |
| The delta's label and fingerprint | Chosen. They already commit at most once, and already travel with their delta |

The labels are numbered, so the last is found in about 2 log n lookups, and taking the next number is a compare-and-set that needs no lease. A fingerprint holds 64 offsets, so wider topics have several series.

## Records

A record that leaves a column out keeps its value, as in `load`. That is also what Debezium's unlogged large values need. Each set of columns costs a `COPY`, and a feed that
omits its NULLs changes sets at nearly every record. So lines are sorted into rounds that keep only each key's order.

Constraints that are checked at the commit name no line. So a refused delta is written in halves until one record is left, whatever the error.

JSON costs the client 5.5 µs a record, against 2.2 for CSV. A fifth of that is collecting garbage, and the rest is spread over Jackson's parser and the making of lines, so nothing was tuned. Decoding uses every core.
