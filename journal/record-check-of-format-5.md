# The record check of format 5

The [outside check](record-check-of-format-3.md) had not run since the catalog began to log results, the start gate gained witnesses, and healing by need, looks, batches and read modes were added. Its checker shares no code with the system.

## What was added to it

| Promise | Load or fault | Rule |
| --- | --- | --- |
| A monotonic read never goes behind its login, its own reads and writes, or `min_delta` | Short connections that take `min_delta` from the other gateway | Each read's delta, and its rows |
| A batch's runs get their own counts and rows | Pipelines of up to 450 runs with repeated keys, also under constraints | The same models as for lone statements |
| A delta names its connection | Each client has its own `application_name` | Each row of `sys.deltas` |
| History crosses rebuilds | A table whose type or shards change about every 12 s, with a row in the same delta | Rows, versions and `changes()` |
| A witness forgets nothing | One member dead, and another restarted with its own, an old or an empty disk, or without its mark. Once after two minutes | No lost or repeated delta, and no stale read |
| Copies that are made again serve only what they hold | A row node that is frozen for 20 s, or flaps | Exact reads |

Every run of the column engine got a locator, however small.

## Runs

Ten nodes, with up to three faults at once. The load average was mostly over 100, on 28 cores.

| Shared memory | Commit | Seed | Faults for | Commits | Reads | Faults | Result |
| --- | --- | --- | --- | --: | --: | --: | --- |
| All | b3af64de | 640841 | 15 min | 18,087 | 361,556 | 49 | Every rule held. A bug of the load ended the rebuilds after four |
| None | e5c1ab04 | 640907 | 15 min | 14,272 | 176,016 | 41 | No wrong answer or loss. Two errors were flagged; see below |
| Within three machines, after a rolling upgrade from 878c1505 with three nodes taken back | 737c67b2 | 640933 | 4 min | 10,718 | 176,031 | 30 | Every rule held |

The reads leave out the monotonic ones, of which 965 were behind the latest delta, as they may be.

Both flagged errors were the checker's. It archived before a delta that did not exist yet, and it did not know that the manual now gives 53100 for a full cold store.
Its count of gateways with shared memory had also taken the collector's heap for that, so earlier runs prove nothing by it.

Of 74 planted faults, 73 were caught on a record of one minute. That record had nothing for the last to spoil.

A member took 15 s from its start to its vote, with 48,000 entries logged and without the optimizing compiler. It had taken 4 s at first. The cause was not sought.

## By reading and by tests

- **Locators** held on 400 seeds of random keys, and **the rows in use** for 100,000 deltas beside three readers. Both tests are kept, and each catches a planted bug.
- **`GRANT AUDIT`** gave no row by any of 18 statements, and followed renames, rebuilds, groups and default rights.
- **History across rebuilds** [mixed up rows that look alike](bugs/alike-rows-across-a-rebuild.md).
