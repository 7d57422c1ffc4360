# Queued statements run as one change

## The problem

A JDBC batch of 1,000 `INSERT`s took 55 to 82 times PostgreSQL's time, about 130 with a `UNIQUE` column and about 380 with a serial key.
Thread dumps showed why. Each row waited, in series, for a majority probe, a lookup of its key, a lookup of its unique value and a log entry for its number.

## Options

| Option | For 1,000 rows | Verdict |
| --- | --- | --- |
| No probe once the write is open, and lookups in shared memory | 745 ms became about 160, by a trial | Not enough, and nothing for numbers or for separate machines. The shared proof is kept, for statements that cannot go together |
| Prefetch keys and numbers, and run each statement as before | Not built. The trial's blind `UPSERT`, which reads nothing, still took 117 ms | The work for each statement is itself ten times too much |
| Rewrite the text to a `VALUES` of many rows, as drivers do | 24 ms | Loses each run's count and error, and does nothing for `UPDATE` |
| Turn the plan's parameters into columns | See below | Chosen |

## The design

**One rule keeps it exact: a group may succeed only where its runs would have, one by one.** It need not fail as they do. It runs under a savepoint,
any error undoes it, and half as many are tried. So an error always comes from the code for a single run. Finding the last of 1,000 takes about twenty tries.

That leaves the cases in which one statement passes where its rows, in turn, would not:

| Case | What is done |
| --- | --- |
| A run reads or replaces an earlier one's row | The group ends before it. Nothing has been written by then |
| One row gives up a unique value, and another takes it | The group fails (`Handovers`) |
| A row refers to a later row of its table | The group fails (`ForwardReferences`) |
| A later run's cascade removes what an earlier run would have tripped on | Such tables run singly (`RunOrder`) |
| Two calls draw on one sequence, a column at a time | Such statements run singly |

An undone group gives its numbers back to its session, so the runs before a failing one return what they would have. The rest are dropped with the error.
Keeping them would let a later statement get a number below one that another session had already been given.

Each undone group whose rows had reached the nodes leaves a range for them to skip, and a write may have 1,000. So after 32 a transaction runs singly until it goes back to a savepoint.

Statements of a simple query are each planned as written, and their plans compared (`Likeness`). Making parameters of the text would be quicker, but
a literal and a parameter do not always get the same type.

## What else it took

- A lookup of 256 keys was 64 messages. A change now sends one to each node (`BundledLookups`). Reads do not, since a bundle's slow node is noticed later.
- A unique check was one message for each value, or a scan of the table above 512. An index lookup now takes many hashes.
- pgJDBC sends a Sync every 256 runs, in two or three writes. The gateway waits up to 1 ms for the Sync, so that each is one group.

## Figures

These were taken while other work kept every core of the machine five times overbooked, which stretches each round trip. They bound the gain from below; repeat them on a calm machine.

| A batch of 1,000, over PostgreSQL's in the same run | Before, on a calmer machine | Groups alone | With bundles, many hashes and the wait |
| --- | --- | --- | --- |
| `INSERT` | 55 to 82 | 9.6 to 14 | 7.4 to 8.6 |
| The same, `UNIQUE` | about 130 | 17 | 7.6 |
| The same, a serial key | about 380 | 15 | 13 |
| The same, a foreign key | 56 | 5.7 | |
| `UPDATE`; `ON CONFLICT`; `DELETE` | 36 to 51 for `UPDATE` | 8.7; 6.1; 8.2 | |
| One simple query: `INSERT`s; `UPDATE`s | | 4.7; 16 | |

The goal of 2 has not been shown. The statements' own threads used 9 ms of CPU for a batch of `INSERT`s, where PostgreSQL took 10 ms in all.
Log entries for numbers fell from 1,000 to one a group, and so did proofs. `UPDATE`s in a simple query are each still parsed by Calcite.

## What is left

Unless the catalog and the memory engine are on the gateway's machine ([conflicts-by-key.md](conflicts-by-key.md)), each of pgJDBC's four groups still waits for its probe and its lookup, and with a serial key for a log entry. The probe could run beside the work, and undo the group if anything had been defined.
Pipelines that alternate between statements share only the proof.

# A large write on a UNIQUE column

A load of a million rows into five million took 7 to 16 times as long with a `UNIQUE` column. Every updated row matched its own old version, and for each batch of
matches the gateway read whole rows back from the stage, to learn that they had changed.

Checking the whole table instead gave 4 times in a trial, but its cost follows the table. Now the gateway reads the unique columns back once, shard by shard, beside their committed values,
and keeps only the values that differ (`ChangedValues`). Two kept values cannot be equal. If no changed value repeats or is in the committed table, that settles it; otherwise the exact check runs on those alone.
More than 4,096 changed values still cost one scan of the column.

On the same busy machine, three loads of 500,000 rows into two million took 11.0, 2.6 and 2.1 s with the constraint, and 2.4, 2.4 and 1.7 s without. The first ran on cold code, right after the table's own load.
