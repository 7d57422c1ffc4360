# Prefixes in place, crowds and overload

## Reads by prefix

**Problem.** Reads by prefix and by index reached 0.16 to 0.34 of PostgreSQL's rate. A profile on eight cores was flat, and gave row nodes, replies and the cache's upkeep most of the time. So the misses had to go, as they had for keys.

| Way to a prefix in a mapped run | Verdict |
| --- | --- |
| Send the gateway each run's index of pages | A copy on each gateway's heap. Not built |
| A binary search over offsets in shared memory | A dozen misses of the processor's cache for each run of each shard. Not built |
| Give each first column a slot in the run's hash index | **Taken.** A run that lacks it costs one bucket. It takes 5 bytes for each first column, only with a key of several columns |

A slot has a tag of ten bits, so a key's slot can pass for its first column's, and the other way round. A prefix therefore takes the least offset that fits, and a key's own slot is always met first. `PrefixLookupTest` makes such keys.

One shard is read in place before the cache is tried. All 64 are read only after a miss. The other orders were not measured.

| Reads a second on eight cores, with pgbench on them too; single runs | Before | After |
| --- | --: | --: |
| With `shard_by` | 75,000 | 230,000 |
| Without | 58,000 | 181,000 |

Those tables had one run a shard, and each further run costs a bucket more. The stage's filter knows only whole keys, so from a large commit to its apply a prefix still takes a hop.
**Reads by index were not changed.** Only the row engine has indexes, in files, so a miss asks every row node. To read one in place, the memory engine would have to keep it.

## 2,000 connections

The [p99 of 290 to 380 ms](reads-at-the-commit.md#other-shapes) was measured in under ten seconds, with sixty scripts on each connection. pgbench prepares a script at its first use on a connection, and its thread
serves no other meanwhile. On eight cores those 120,000 prepares put it 5 s behind with PostgreSQL, and 15 s with Isochron. Proving a prepare's plan by the beacons gave 11 s in one run, and was not kept.
pgbench also takes seconds to log in 2,000 times, and counts them in `-T`.

`testing/bench/point-reads crowd` therefore gives each table its own pgbench. **On eight cores the miss is then ours**, in two runs of 40 s:

| 50,000 reads a second, by 5 s, less the first and the last | p50, ms | p99, ms |
| --- | --- | --- |
| Isochron | 26 to 264 | 203 to 1,230 |
| PostgreSQL, once | 0.3 to 0.5 | 5.1 to 8.4 |

The cores were 96% busy: a third with pgbench, a quarter with the gateways' loops, and most of the rest with the 300 commits a second, which every one of thirteen processes replays.
**On 32 cores the goal of 10 ms is met:** 1.5 to 4.0 ms in one run of 24 s. So the earlier figure was probably the prepares.

## Overload

Twice the best rate was offered on 2,000 connections, on eight cores, once for each shape. A connection has one read under way, so the rest queue in the client.

| Read by | Best rate | Under twice that | p99 in the second after the others had left, ms |
| --- | --: | --: | --: |
| Key | 297,000 | 302,000 | 0.5 |
| Prefix, without `shard_by` | 181,000 | 132,000 | 1.2 |
| Index, with the cache still filling | 70,000 | 102,000 | 2.1 |

Why the prefix lost a quarter was not examined.
