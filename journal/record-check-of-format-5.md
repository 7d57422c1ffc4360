# The record check of format 5

The [outside check](record-check-of-format-3.md) had not run since the catalog began to log results, the start gate gained witnesses, and healing by need, looks, batches and read modes were added. Its checker shares no code with the system.

## The first check: what was added

| Promise | Load or fault | Rule |
| --- | --- | --- |
| A monotonic read never goes behind its login, its own reads and writes, or `min_delta` | Short connections that take `min_delta` from the other gateway | Each read's delta, and its rows |
| A batch's runs get their own counts and rows | Pipelines of up to 450 runs with repeated keys, also under constraints | The same models as for lone statements |
| A delta names its connection | Each client has its own `application_name` | Each row of `sys.deltas` |
| History crosses rebuilds | A table whose type or shards change about every 12 s, with a row in the same delta | Rows, versions and `changes()` |
| A witness forgets nothing | One member dead, and another restarted with its own, an old or an empty disk, or without its mark. Once after two minutes | No lost or repeated delta, and no stale read |
| Copies that are made again serve only what they hold | A row node that is frozen for 20 s, or flaps | Exact reads |

Every run of the column engine got a locator, however small.

## Its runs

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

## The second check: leases, contention and receipts

It began again from the older checker, so it lacks the first one's rebuilds, witnesses, flapping nodes and `application_name`.

| Promise | Load or fault | Rule |
| --- | --- | --- |
| A read under a lease has every change to its table | Leases of 50 ms to 2 s, changed as they run. Each commit sends a read to both gateways. A gateway is cut off or paused, with its wall clock set back, as the leader fails | The row is no older than any delta that a client knew when the read was sent |
| Small statements act in the order of their deltas, break no constraint, and do not refuse each other | 40 connections send at the same moment, to one hot key, unique values and parents | SQLite repeats each statement: its count, its rows and its error |
| A batch's runs get their own answers | Pipelines of up to 300 runs | The same |
| A light read is exact | Nine shapes that filter, sort, limit, count and compute, prepared and with literals | SQLite's rows, in order |
| A monotonic read never goes back | As in the first check | The same |
| `newer_by` leaves out just the late rows | Upserts, copies, some columns, transactions and joined streams | A model of rows, counts and `left_out` |
| `await_applied` waits for every engine | A write and its wait, while an engine's only node is dead or paused | The wait does not return |
| A sealed tag never changes | Seals beside all other load | One digest on every gateway. `VERIFY TAG` passes it and fails a forged one, `DROP TAG` fails, and `receipt.py` agrees |

The load average was 100 to 330 on 32 cores, so rates were low. The two long runs could draw any fault, also stepped clocks of the catalog, its full disks, cut links to the leader and storms.

| Shared memory | Commit | Seed | Faults for | Commits | Reads | Faults | Result |
| --- | --- | --- | --- | --: | --: | --: | --- |
| All, with the older load only | fe92f421 | 641001 | 7 min | 3,874 | 72,379 | 24 | One flag, the first below |
| None | fe92f421 | 641002 | 15 min | 11,896 | 125,421 | 39 | [`receipt.py` failed honest rows](bugs/rewritten-row-fails-the-outside-receipt.md). Two flags of the second kind |
| All, after a rolling upgrade from 878c1505 with three nodes taken back | def1a459 | 641005 | 15 min | 27,448 | 411,907 | 57, and 16 restarts | No wrong answer or loss. One flag each of the last two kinds |

In the two long runs, 232 reads had a delta that only a lease explains, 16,813 commits were contested, and 131 tags were sealed.

| Flag | Verdict |
| --- | --- |
| A transaction got 72000 after `TRUNCATE HISTORY` had passed its delta | As the manual says. The rule now accepts just that case |
| A lone `SET (read_lease)` got 40001 on a gateway that had been cut off for 6 s | Nothing was saved. A bug: `ALTER TABLE` runs its steps itself, and so had missed the second try that other lone definitions get. It now has that try as a whole (`OutcomesTest`) |
| A small statement got 40001 with no fault, 5 s after the version rose | Nothing was saved, and the error is right. The gateway had stalled for 2 s, and the statement had opened a write, so it held its table. Two such writes ended while that gateway's others stayed open, which fits only the [rollback of stranded writes](healing-by-need.md); no log records that. It does not run again, since its gateway cannot tell that rollback from `cancel_write` |
| Two copies lacked a delta after `await_applied` | Both were built in that same second, on a node that was getting its share back. The manual lets the old copy count, and the rule now does too |

A first rule against 55P03 among small statements was also too strict: the manual allows it once the holder has scanned or waited long. It now asks that the holder be 0.2 s old.

Of 88 planted faults, 87 were caught on the second record. The last was a failure of `receipt.py`, which that record already had; it was caught on a shorter one.
Freezing a gateway together with its clocks, which is beyond the bound of a lease, gave no old row in six tries. So the lease rule has failed only on planted records.

## By reading and by tests

- **Locators** held on 400 seeds of random keys, and **the rows in use** for 100,000 deltas beside three readers. Both tests are kept, and each catches a planted bug.
- **`GRANT AUDIT`** gave no row by any of 18 statements, and followed renames, rebuilds, groups and default rights.
- **History across rebuilds** [mixed up rows that look alike](bugs/alike-rows-across-a-rebuild.md).
