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

## Making it shorter

The suite took 36 minutes on 32 quiet cores. The causes were found from its structure and from single classes, on a machine with a load average of 80 to 330.
So the figures are CPU-seconds of single runs, and no change was timed by itself in a whole run.

| Cause | Evidence | What was done |
| --- | --- | --- |
| Maven tests a module only after checking and testing all that it depends on, so no cluster started until nearly all else had ended | The checks alone take 1,114 s | Four builds side by side, each in its own folder (`testing/suite.sh`). The three more compilations cost about 300 s |
| The simulation's 65 classes shared one JVM | They take about 1,900 s, without the 200 seeds and the planted bugs | Five JVMs. Two mostly wait for seeds in the idle class, so the planted bugs have a class of their own |
| One class had nine fault cases, and two others eight and nine | A short case takes 349 s and 3.7 GB | Twelve classes in place of seven, on four JVMs in place of three. No case has changed |
| A long class could start last | `BackupTest` takes 583 s and 8 GB, `WritesTest` 107 s and 3.4 GB | The slowest start first, and six system tests run at once in place of four. The order of the real-process classes is a guess |
| Each session class compiled its code with the optimizing compiler, and then ended | Five classes: 216 s, and 124 s without it | That compiler is off there. The fault test's nodes keep it |

Each fault case kept its range of ports until its JVM ended. With more clusters at once, the 46 ranges could have run out, so a case now gives its range back.

What gained nothing, or was left:

- Smaller heaps for test nodes. `WritesTest` took 107 s as it is, 104 s with `-Xms64m`, and 111 s with a soft limit of 192 MB and one compiler thread. Its memory did not fall.
- Sharing clusters or session JVMs among classes. One class's leftovers would fail another, in an order that varies.
- The wait of 100 s in `LoadProgressTest`. It uses no core, and no cluster test waits for it now.
- An archive of the nodes' classes. It needs a class path that begins with jars, and the tests' begins with folders.

**The four builds failed, and are deleted.** In their one whole trial the load average passed 1,200, all 125 GB were used, and the kernel killed two JVMs. Eight tests failed, all in classes that were running through that stall.
After 21 minutes only 10 of 44 system test classes had ended. The suite is bound by CPU, not by Maven's order.

It is one build again, with three JVMs for faults, five for system tests and three for the simulation, and the slowest classes first. That took 36 minutes, and left 12 GB of memory at the least, so nothing was gained. Two classes failed in that run:

| Class | Cause |
| --- | --- |
| `ApplicationsTest` | A `SERIAL` began at 4,097. An insert that ran again got only its last batch of numbers back, and so left a gap. It now gets all (`GeneratedKeysTest`) |
| `SeparateMachinesTest` | The optimizing compiler of JDK 25.0.3 crashed in `final_graph_reshaping_walk`, on `Copies::wakeChanged`. That JVM had just been given the serial collector, and has the default again. Whether that matters is not known, and no node has been seen to crash so |

## What the frozen rules excuse

`SideBySide` had come to skip every request while any table had an option, every sealing, every commit with late rows and every group of commits.
For a new table it compared neither the shards nor most of the state. A model that wrote none of that narrowed it to single fields (`CommonGround`).

| Request | Not compared |
| --- | --- |
| A new table | Which shard has which holder. Each node's number of copies in each place is compared |
| A table's option | The event's detail, that table's uncommitted edit, and the size of its branch |
| A sealed tag | The words about the seal, and the size of its branch |
| Late rows | Nothing: the row count must differ by exactly the rows left out |
| A group of commits | The count of its stage. The saved commits are replayed one by one |
| A drop by `CASCADE` | The new events, the numbers of the others, and the size of its branch |
| Failed logins, a change of shards, `RESET ALL`, and commands that format 4 lacks | Everything |

With `Partners` made to drop half of each trade, `CutLinkTest` and `FailedLoginsTest` passed before, and one of them now fails.

The same review found that `LostNodeTest` had lost its bounds of 2 s and 15 s on a replacement. They are back, beside the newer check.
