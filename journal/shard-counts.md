# A number of shards for each table

## The problem

Every table had 64 shards. A table of three billion rows could use only 64 nodes of an engine, and a shard of 47 million rows took 30 to 40 s to
read back. A table of a hundred rows had 256 copies.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where the number lives | In `Schema`, beside `shardBy`. Plans, rebuilds and backups already carry that | Only as the length of `Table.shards`: the executor never sees a `Table` |
| Which bits make a shard | The hash's top six, and then four that are mixed from all of it | Its top ten. The memory engine's tags would keep 6 of their 10 bits, and one probe of the row engine's filter 2 of 6. That is arithmetic; it was not run |
| Masks of what a statement read | Still 64 bits, with each bit for every 64th shard. They may only cause a needless retry | A longer mask, in every small commit's log entry |
| Joins of unlike counts | The general join | Pairing a shard with its neighbours in the other table. Shards nest, so it can come later |
| How `export` divides a table | `sys_shard % streams` | Asking for the count, which an old delta of a rebuilt table would need too |

A scan asks all its shards at once, so it takes one of the gateway's turns for each 64.

## What a count costs

300,000 rows with a unique column, on 13 nodes that shared three busy cores. One run each, in milliseconds; the table of 64 came first, on cold JVMs.

| Shards | 1 | 64 | 1,024 |
| --- | --: | --: | --: |
| `count(*)`, the second time | 14 | 37 | 106 |
| A row by its index, the second time | 6 | 9 | 18 |
| `ORDER BY` key `LIMIT 2` | 12 | 76 | 583 |
| Updating a third of the rows | 219 | 508 | 2,408 |
| `ARCHIVE HISTORY`, whose threads yield to all others | 356 | 1,872 | 86,997; later 6,344 for a larger table |

## What a search for the constant missed

A shard was a `byte` in `ByShard` and in a query's program, and a bit of a `long` in `ShardedBatch` and in the key of a cached range. Reading found those.
It missed two patterns for file names, which [lost data](bugs/high-shards-after-a-restart.md).
