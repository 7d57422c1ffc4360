# Incremental backups: the stream of deltas, in files that are never written twice

## The problem

One changed row cost a whole backup, so backups were rare, and a lost site cost every delta since the last.

## What an increment holds

| Option | Verdict |
| --- | --- |
| The engines' new files | Merges rewrite them, so the cost follows merges and not changes. A restore could not change engines |
| Parquet of the versions that began or ended, and the whole catalog | Quick to restore, but it has definitions only at the ends of increments, and needs a second way to apply changes |
| **The standby's stream** | Chosen. Any delta can be the last, and there is one producer and one applier. A restore pays for a replay |

Measured once, on three busy cores, with the row and column engines, after a delta of 2.5 million of the main job's rows on a table of as many:

| | Bytes | Seconds |
| --- | --: | --: |
| The delta's stage | 89,957,758 | |
| An increment, from the stage | 89,948,320 | 3.1 |
| An increment, from the engines once the stage was gone | 86,231,758 | 3.1 |
| An increment after one changed row | 386 | 1.6 |
| A whole backup | 186,507,754 | 4.0 |

After an update of all 10 million rows of a table, on eight quiet cores, an increment took 353 MB and 3.3 s. The whole backup before it had 389 MB.

About 300 bytes of an increment are fixed, so one of a few rows is over twice their packed size.

## No head file

A file that names the last increment must be replaced, and a bucket has no lock. Two runs would lose one of theirs, and damage to that file would spoil all. Numbered
increments have the same race. So each increment's name gives the offsets between which it goes, and a chain is any way through them. Rivals are both valid, and a damaged
increment is mended by writing another beside it. The cost: if the last increment is deleted, the place looks as if it had never been written.

A run reads only the last increment again, since reading all would make its cost follow the chain's size. `--verify` reads all.

## A restored cluster's numbers

A restored cluster used to go on from N + 1, which the original had usually given to another write. A restore to an earlier delta makes that certain.

| Option | Verdict |
| --- | --- |
| A delta that marks the jump, as a recovery makes | The latest delta would no longer be the one that `restore` prints, which programs compare |
| **A gap that the first write ends** | Chosen. Only that write's number changes |

At first every restore jumped. That broke the released promise that the next delta follows the backup's, also for a copy that is made only to test on. Now the numbers jump
only where the backup shows a reason: later deltas in the place, or consumers, which would silently pass over the new cluster's deltas up to where they had got.

The wrong guess was that `Draft.nextDelta` alone worked out the next number. A transaction's view of its own definitions added one too, so `CREATE TABLE AS` got 72000 as a
restored cluster's first write. The test of a second restore found it.
