# Conflicts by key

## The problem

A statement on its own committed only if no shard that it had read had changed. With 64 clients nearly every one lost, though no two shared a key, and after four
tries it took the table. A table with a `UNIQUE` column or a foreign key always took it: two entries in series for each row, however many clients it had.
With 64 clients an `INSERT` cost seven times the CPU of a blind `UPSERT`.

## Where the recent keys are

| Option | Verdict |
| --- | --- |
| Each commit carries hashes of what it wrote, and the leader keeps a table of them | Not built. Every writer must remember every index, a new leader begins blind, and the rules stop being a function of the state |
| The gateway compares its reads with the feed | Not built. It is always a round trip behind |
| **The leader reads the rows that recent commits carried** | Chosen |

A small commit's rows stay in the state until every copy has them, which is about a second. So only readers say anything, any leader gives the same verdict, and short transactions and
older gateways count with no change. A staged change, or one that has been released, counts for its whole shard. So does everything below version 5, where the same premises become the old masks.

| A statement has | Its commit names | And loses to |
| --- | --- | --- |
| Looked up a key | The key's hash | Any change to that key |
| Read by an index or by the key's first column, as a unique check does | The values' hashes, and the keys that it found | A row with such a value, or a change to one that it found |
| Found a foreign key's parent by its key | That key | Only its deletion, so a busy parent holds up no child |
| Found no child of the row that it takes away | The values' hashes, and the child table | A row with such a value, or any open write of the child, which checks its parents without naming them |
| Read values that are equal in several forms, such as 1.0 and 1.00, or over 1,024 of anything | The shards | Any change there |

All of a statement's checks read one delta. Otherwise `ON CONFLICT` finds no row, the check at its end finds one, and the client gets 23505.
A statement that opens its write after all may have read parents at that old delta, so the open is refused if a parent table has changed.

## Commits together

Merging waiting commits into one delta would be cheapest, but a transaction is one delta, which `REVERT` and the audit rest on. So an entry holds several deltas, as a standby's already did.
Its answer has a bit for each. One that was passed over is sent again alone, which gets it its own error and costs no entry.

One-row `INSERT`s on eight nodes, switched in one warm gateway, two rounds of 2 s. The machine's load was 30 to 45 on 28 cores.

| Entries under way | A second, 64 clients | Entries for each | CPU of all nodes for each, ms | A second, 8 clients |
| --- | --: | --: | --: | --: |
| 1 | 4,360; 7,120 | 0.04 | 1.35; 0.69 | 1,320; 1,650 |
| 2 | 6,920; 9,290 | 0.06 | 0.88; 0.71 | 1,370; 2,090 |
| **4** | 7,200; 8,700 | 0.11 | 0.90; 0.81 | 1,370; 2,200 |
| 8 | 8,070; 8,090 | 0.19 | 0.88; 0.82 | 2,090; 2,480 |
| Any number, so no groups | 5,640; 8,620 | 1.00 | 1.29; 0.98 | 1,620; 2,250 |

So groups save a sixth to a third of the CPU, where the guess had been a half. The leader already shared its syncs between entries. Nearly all of the gain below is from keys.

## A hot key

Only one of the statements that have read a row can commit, so the others wait in their gateway, in order, and run on a state that has the winner. That is one entry and one round trip for each update.
Gateways still race with each other, each with one statement, and a statement that loses six times takes the table. Letting the next one read the uncommitted row would take the round trip away, and was not built.

## Figures

Before is 5a460f46. One run of each, minutes apart, beside a PostgreSQL 18 on the same crowded cores, with two entries under way. CPU includes compilers and idle work, which dominate at low rates.

| | Our time over PostgreSQL's | Entries for each | CPU for each, ms |
| --- | --- | --- | --- |
| `INSERT`, 64 clients | 29, then 4.1 | 1.11, then 0.06 | 7.3, then 1.2 |
| `UPDATE`, 64 clients | 31, then 5.5 | 1.11, then 0.07 | 9.3, then 1.5 |
| `ON CONFLICT`, 64 clients | 31, then 4.8 | 1.11, then 0.07 | 9.0, then 1.2 |
| `INSERT` with a foreign key, 8 clients | 63, then 5.4 | 2.05, then 0.42 | 36, then 4.2 |
| `INSERT` with `UNIQUE`, 8 clients | 74, then 7.5 | 2.05, then 0.45 | 39, then 5.6 |
| `UPDATE` of one key, 16 clients | 12, then 7.0 | 1.80, then 1.02 | 28, then 18 |
| `INSERT` with a serial key, 8 clients | 12, then 9.4 | 2.01, then 1.65 | 9.9, then 6.8 |
| Blind `UPSERT`, 64 clients | 2.2, then 3.5 | 1.00, then 0.06 | 1.06, then 1.24 |
| A short transaction, 1 client | 13, then 8.7 | 2.04 in both | 31, then 33 |
| A JDBC batch: plain; `UNIQUE`; foreign key; serial | 3.1, 4.0, 2.5, 3.9; then 3.5, 3.5, 2.0, 3.9 | | |

A later run, with four under way and a load of 75, gave 3.6, 3.9 and 8.1 for the first three rows, and then 8.2, 13, 7.6 and 17. Its batches gave 4.4, 4.4, 2.7 and 6.1.

The blind `UPSERT` seemed to have lost, so two clusters then took turns, three times. Before, it ran at 1,950, 4,920 and 3,120 a second, with 2.7, 1.4 and 1.6 ms of CPU. Now it ran at 3,910, 6,410 and 4,360, with 1.2, 0.8 and 1.0 ms.
The short transaction gave 17, 13 and 11 before, and 13, 13 and 12 now: no gain that shows. Nor do batches show one.

The goals of 2 and 4 were not reached. With 64 clients the catalog's three members take half of the CPU, with flat profiles, and the gateway a third.

## Short transactions and batches

Two round trips went. A change looks its keys up in shared memory where it can, and takes its proof from the beacons. Neither was timed by itself, and the crowded machine hid what they save together. What is left of a short transaction
is an entry for each table and one for the commit.

| To shorten that | Verdict |
| --- | --- |
| Hold the rows in the gateway, and commit with premises | Refused. The first change must take the table, and refuse a competitor |
| Answer an open before it is on disk | Not built. A write's id is its entry's index, and a lost entry's index is used again |
| Let a waiting open stand at the leader, to follow the holder's commit at once | Not built. It would nearly halve the turn of a contended table, and leave statements on their own no gap |

## Checks

`Contest` marks each version with its statement and a count, so the tables' history shows a lost update, a value twice or an orphan at any delta. The simulation finds each of three planted bugs that way: forgotten keys, values and parents.
Twelve such clients ran through a rolling upgrade from 878c1505, the rise of the version and two kills of the leader, with 1,800 saved changes and nothing wrong.

One of 40 further seeds differed from the frozen rules. A leader whose append was lost decides for an index that it has used, on a state that is already void, and the new count of an entry's changes added the two.
No such result can take effect, but the count now adds only within an entry.

The comparison with PostgreSQL found an older fault. A parent's `UPDATE` on its own got 40001 if its action met a child table that had changed since it began. It now goes by the latest rows, unless it has scanned.
