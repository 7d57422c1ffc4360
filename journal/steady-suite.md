# A suite that fails only for a real cause

Three tests had failed by chance: `OldCatalogFolderTest`, and the fault tests `bursts` and `real-engines`. A model reviewer listed likely causes by reading.

| Cause | What was done |
| --- | --- |
| Bugs in the product | Three are fixed: [equal lineages](bugs/two-histories-one-lineage.md), [a slow witness](bugs/recovery-takes-slow-node-for-absent.md) and [a fence at an upgrade](bugs/upgrade-fences-a-sound-copy.md) |
| Ports were probed and not held | Every cluster claims its range |
| The simulation outweighed the nodes' background work | Its JVMs run in the idle class. Running it before the clusters would lengthen the suite |
| `bursts` wanted every node level beside large writes, which is not promised | Copies must reach a fixed delta beside them, and every node be `up` afterwards. The random faults keep the old wait |
| Logs came before the cause | A failure begins with its cause, and a fault test's with its seed too |
| Every cluster sizes itself for the whole machine | Not changed |
| Programs were installed inside timed tests | A class installs its clients before its tests begin |
| A real thread could derail a simulated world | [Its monitors are waited for within the step](bugs/real-thread-derails-simulation.md) |
| An `INSERT` into the embedded ClickHouse could wait for ever | [Its input is closed](bugs/embedded-clickhouse-waits-on-its-input.md) |
| The end of the output did not name the failed test | `./isochron test` repeats the failures last |
| `StandbyTest` took a trailing consumer for a standby that had lost its history | It waits until the first delta that the standby missed is given up |
| `StandbyTest` compared tags while that of a stopped watcher's backup had yet to expire | That was a bug: a stopped watcher now drops its tag |
| `NettyNetworkTest` gave its peer up as silent before its twenty calls were queued | They are queued in one task of their loop |

A model that wrote none of these changes compared the tests. It found the new wait of `bursts` acceptable though not identical, and noted that the idle class lightens the fault tests' load.
It found `power-cuts` weaker while that ran only with `start_with_member_absent`. The case now begins under the default gate, and another model has checked that.

A third model found the later changes to `NettyNetworkTest`, `SparesTest`, `StageServerTest` and `KilledCommandsTest` as strict as before, and those to `LogFilesTest` and the watcher's case of `StandbyTest` stricter.

`OldCatalogFolderTest` passed ten of ten runs at 3d77b3ce, beside other clusters and builds. The load average was 80 to 430, where the suite alone reaches about 170.
The two fault tests ran ten times each at 6272b5bc, with new seeds, beside other clusters and builds.

| Test | Passed | Load average |
| --- | --- | --- |
| `bursts` | 10 | Up to 450; over 115 in the last eight |
| `real-engines` | 9 | Up to 430; over 115 in the last nine |

Seed 687837825 failed at a load of 300, beside a second run of that test. The emptied ClickHouse server had its 320 copies back in 84 s, at a steady pace, but one still lagged when the 120 s ended.
That is [the known slowness](clickhouse-and-tarantool.md#small-commits-starved-the-rest) of that engine. It is not fixed, and the test is unchanged.

One failure has no known cause, and was seen once: `Process.onExit().join()` never returned for a dead process in `FeedsTest`, at a load of 300.

`PostgresAgreementTest.randomJoinsAndSubqueriesGiveTheSameRows` failed once in a full run, by a fault of the PostgreSQL 15 that it compares with. If a subquery selects one column twice, 15 takes both for one key of a grouping set:

```sql
SELECT a FROM (SELECT b AS k, b AS a FROM r) t GROUP BY k, ROLLUP (a) HAVING (k IN (1, 4)) IS FALSE;
```

For one row of 0, 15.18 gives one row, and 18.6 two. Isochron gave that second row too. The generator can still make such a query, so the test can fail again wherever it finds version 15.
