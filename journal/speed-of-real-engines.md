# How fast the real engines can be

PostgreSQL took 32 s for the main job's delta, and the goal was half of what a partitioned `MERGE` takes. The job had never run with ClickHouse or Tarantool.
[Performance](../docs/performance.md#real-engines) has the results, which miss most goals.

## PostgreSQL's layout stays

One shard of the main job's size (780,000 rows, three deltas of 156,000 changes), in plain SQL on PostgreSQL 18, with no syncing. The machine was crowded, so these are the backend's processor times.

| Design | A delta, ms | WAL, MB | The report, ms |
| --- | --- | --- | --- |
| Today's: `DELETE … RETURNING` into the history, then COPY | 919 to 1,035 | 64 to 85 | 186 to 255 |
| The same, with the replaced rows copied out and in again | 639 to 818 | 59 to 81 | The same tables |
| COPY to a temporary table and `MERGE`, at a fill factor of 85 | 862 to 925 | 60 to 65 | Not run |
| One table to which changes are only added, with one index | 257 to 277 | 31 to 54 | 704 to 843 by `lead`, 1,081 to 1,107 by an anti-join |
| The floor: COPY into a table with no index | 105 to 111 | 17 | |

Appending is 3.7 times cheaper, and makes the report about as many times dearer, as it would any scan or the function for the server's own users. It would also take away the tables `_current` and
`_history`, which the manual tells DBAs to read. So it was not built. Nor was the second design: it was tried through a file on the server, and the real one would send every replaced row to the node and back. It is the one to try next.

We had guessed that deleting and inserting was what took the time. But 64 shards at today's cost are 63 core-seconds, or under 3 s of 24 cores, and the whole job spends 17 s there after the commit.
We did not find where the rest goes. The 4 to 5 GB of WAL, with the checkpoints that it forces, are the first suspect.

## ClickHouse's one sender

The JDK's HTTP client writes all its connections on one thread. That spent 44 to 72 ms on four shards' changes, which would be 0.7 to 1.2 s for a delta, whatever the number of cores.

| Change, each alone | Processor time for four shards, ms: sending | The whole node |
| --- | --- | --- |
| None | 44 to 72 | 159 to 306 |
| Bodies as slices of 256 KB that are not copied (commit 1d53ce62, removed) | 37 to 48 | 155 to 274 |
| Four clients for large inserts, and short strings copied as words | 34 to 56, over four threads | 152 to 212 |

Slices saved a quarter at most, so we spread the work instead. The strings gained nothing beyond the noise. The gain on the wall clock was not isolated.

## Reads beside servers

In the first run on eight cores, the point reads' p99 during a delta went from 3 ms to 1.4 s once the servers had joined. Two things were changed.

- The benchmark's servers ran at full priority on all cores, while the built-in engines' applies give way. Ranking them alike, and keeping them off the cores spared for lookups, alone gave 3 to 13 ms.
- Two late replies ranked a built-in node behind every server for a second, so lookups went to servers that take milliseconds for each. A lookup now asks a server only when the built-in copies have refused it, or
  have been silent for 250 ms. This was found by reading, and its own gain was not measured. The price is that wait, while every built-in copy of a shard is cut off.
