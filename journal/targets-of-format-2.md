# The targets of the release of format 2

Each target, met or missed, and what we know to be weak. The entries named have the methods. Many local figures are of one run on a shared machine.
The long runs and the timings are of de1024bb. Two small changes to the product followed it: a member's closing, and a node's JVM options.

## Right answers

| Target | Result |
| --- | --- |
| The twelve known wrong answers and losses, and their sample cases | Met: 26 of 26 cases |
| Format 1 opens, and every record is pinned | Met. Folders of format 2 are in the same test |
| 100,000 statements compared with PostgreSQL | Met: 101,237. One differed, and there [PostgreSQL 15 is wrong](comparing-with-postgres.md#when-postgresql-is-the-one-that-is-wrong) |
| 20,000 seeds of the simulation | Met: 22,900, and none failed |
| Thirty minutes of torture, with seed 417959999 and a new one | Met, with 747626268. Seed 61027106, which had failed, passed after [its fix](rebuilding-small-copies.md) |
| The failed seeds of `moves`, on an idle machine | Met: 865558337 and 967665901 pass |
| The eleven ways to stop a cluster, each with a test that failed first | Each has a fix and a test. **Many of those tests were not run against the old code** |
| A node away for 600,000 commits is current in a minute | Met: 17 s, with a base of 19 million rows |
| A restart with 600 tables in 15 s | Met on 32 cores: 11 s. It takes 20 on four shared ones |
| 256 nodes under the fault test | Met twice, once with every kind of fault |
| The suite in one run from a fresh clone | Met on 32 cores. **On two cores every part passed, but in seven pieces** |
| An independent [check of the promises](promise-check.md) | Clean, on one machine and on real ones. It was repeated after the last two changes, on one machine |

Running the suite again and again, and on two cores, found three faults that no single run had shown: a catalog that
[never came back](catalog-start-gate.md#a-leader-that-never-steps-down) after both followers restarted, a PostgreSQL engine
[starved by its own niceness](real-engines.md#healing-on-a-busy-machine), and a member that [took 20 s to close](what-ratis-leaves-to-us.md#closing-while-a-snapshot-loads).

## The main job

Two sets of three alternating runs, on two machines of 32 cores, with data from a seed that nothing was tuned on. [Performance](../docs/performance.md) has the first set in full.
The second set left out the idle phases and the checks of totals. No answer was wrong in either.

| The worst of ten deltas, s | The other | de1024bb | By the medians |
| --- | --- | --- | --- |
| c05cd8d | 4.63, 3.44, 3.45 | 2.09, 2.44, 2.37 | 0.69 of its time |
| The faster of DuckDB and ClickHouse, worst of three | 6.10, 5.20, 6.41 | The same runs | 2.6 times as fast; 2.1 in the worst round |
| The baseline, d18515a, which served 1,500 of the 20,000 reads a second | 9.09, 14.30, 4.38 | 2.38, 2.45, 2.81 | 0.27 of its time |

| Target | Result |
| --- | --- |
| Read p99 of 2 ms and p99.9 of 10 in every write | **Missed**: the worst windows had 10, 42 and 24 ms in the first set, and 47, 28 and 45 in the second. So the main job's figure does not yet count. One earlier run had a stall of 1.2 s. See [tracing slow reads](tracing-slow-reads.md) |
| Half the CPU for a read; twice the reads flat out | **Missed**: 0.6. Flat out the first set shows no gain, while the nodes rehearse; other runs gave 1.7 times, and 2 to 2.5 after the rehearsal |
| 2.5 times the faster peer, and 0.6 of c05cd8d | The first is met by the medians. The second is **missed** |
| 350 bytes written a changed row, and 500 over forty deltas | Met: 240 to 253, and 325 on an earlier build |
| The worst of forty at 1.5 times their median; quiet in half the time | **Missed** on that build: 1.6 times, and 67 s against 90. Not run again |
| Totals right after a delta at 1.5 times | **Missed**: 2 to 4 |
| 80 bytes a row in the memory engine | Met: about 65 |
| Lookups and reports no slower | Reports through a gateway are quicker. **Missed** inside the engines: a memory lookup takes 1.1 µs for 0.55, and analytic and column scans 1.3 times as long. An idle read's median is 0.56 ms for 0.46. Merges of sparse columns are several times slower. See [the regressions of packing](regressions-of-packing.md) |

## Other shapes

| Target | Result |
| --- | --- |
| A feed that lacks a column at twice the time | Met once warm: 1.7 times, and about 2 without a memory engine |
| Reads by a key's first column | Met: over half the rate of whole keys with `shard_by`, and 39,000 a second without |
| Small writes at a quarter of PostgreSQL's rate, and all of it from 1,000 rows | One row: 0.21 to 0.26, **narrowly missed**. 100 rows: 0.5, met. 1,000 rows: 0.4 to 0.9, **missed**. See [a commit's round trip](commit-round-trip.md) |
| Small statements do not refuse each other | Met |
| 150 sparse columns at 1.5 times; 200 million rows at 1.2 | **Missed**: 2.1. The second is 1.1 inside the engines, and was not run on a cluster |
| An index: a delta at 1.3 times; 10,000 lookups a second with a p99 of 5 ms | Met: 0.9 to 1.03, and 1.5 to 2.9 ms once warm |

## Real machines

See [the clients that timed themselves](clients-that-timed-themselves.md). The run on 64 machines was of an earlier build, and was not repeated.

| Target | Result |
| --- | --- |
| On 16: 0.6 of c05cd8d, and reads within twice a bare relay | **Missed**: a delta is no faster. Read p99 is 29 to 49 ms against c05cd8d's 56 to 77; the relay had 14 to 19 on other machines |
| Ten writes at once: read p99 50 ms, commits' p99 250 ms | Reads **missed**: 62 ms at best. Commits met |
| On 64, ten times the load for ten minutes | Commits and writes kept up, and no read or commit was wrong or missing. Reads **missed**: the clients offered 156,000 to 182,000 of 200,000 |
| With two machines lost, writes within 15 s of their usual time | **Missed** on 64, at up to 65 s, much of it the clients'. Met on six machines with one lost. A write still loses all its work with any gateway that carries a stream |
| A billion history rows to cold, under reads | **Missed**. On 64 machines the move stalled at 893 million. Four ways to stall were then reproduced in the simulation and fixed, and on 16 machines 196 million moved in 40 s. Latest reads' p99 tripled meanwhile |

## Weaknesses

- `memory_mb` is not a bound that a container can rely on: see [what a node takes beside its heap](resident-memory.md).
- On real machines, single clients see stalls of 1 to 4 s in about one window in ten, with c05cd8d too. The cause is unknown.
- After a power loss of all, with old disks and overloaded machines of two cores, some reads got 55000 for one to three minutes.
- A gateway with a heap of 256 MB twice died under rows of 7 MB. Large replies now count against its budget, but the death was never reproduced.
- Three forms can be refused where PostgreSQL answers: an implicit cast among grouping keys, an error in a join under a correlated aggregate for a group
  that nobody asks for, and `DISTINCT` over a long running `string_agg` on a small heap. The comparison no longer generates the last, and excuses a query that takes PostgreSQL over 20 s.
- The catalog has its own log appender for Ratis, and replaces two of its private fields. An upgrade of Ratis must look at both.
- No test in the suite paces COPY on real sockets, since loopback is not paced.
- `SAVEPOINT` is accepted before a write's first change, for drivers that send it.
- Several speed changes were timed only together; their entries say which. Cold history on one machine and the real PostgreSQL engine were not timed again.
