# Reading by a key's first columns

## The problem

An application fetches one invoice's lines far more often than one line. With a key of `(invoice, line)` that was a scan of 64 shards, which also
waited until an engine had applied the delta. It ran at 1,229 a second. The goal was 20,000.

## Options

| Option | Verdict |
| --- | --- |
| Always shard by the key's first column | One shard to ask, but a first column of few values, such as a date or a tenant, fills a few shards. Stored tables would also have to move |
| Let the table name its sharding columns, `shard_by` | Built. It also lets two tables join shard by shard |
| A range lookup in one message to each node, for tables without it | Built. It sees a delta from its commit, as a key lookup does, and stays on the gateway's event loop |
| A filter on the first column in each run | Built for the row and memory engines, since 63 of 64 shards usually have nothing |

## Figures

Six million rows, 64 connections, flat out. The machine was busy with other work, so only figures of one column compare.

| Read | A second | Engine's CPU for one, µs |
| --- | --- | --- |
| Whole key | 23,000 to 30,000 | |
| First column, with `shard_by` | 16,000 to 24,000 | |
| First column without it: the range lookup alone | 4,300 | 2,177 |
| With the filter | 5,200 to 6,700 | 636 |

The filter first went into the row engine alone. But the memory engine answers these reads, and it had never been told the key's shape.

**Without `shard_by` the goal is missed.** Every read still asks 64 copies, at about 10 µs each. A filter for each node, over all its shards,
would remove most of that, but has to follow applies and moves. [A later, quiet run](lookups-of-every-shard.md) met the goal twice over without it.
