# Deltas of other shapes

## The problem

The main job has a dense integer key, eleven columns, and CSV of whole rows. The goal for a delta that sets 5 of 200 columns, and for one with a UNIQUE column, is twice a main delta.
**The first is missed by far, and the second is on the line.**

## Figures

One gateway and one node of each engine, with no readers, at 5a460f46. Deltas of a million rows into 5 million; the wide table has 2 million. Of its 189 further columns a third are full, and the rest have a value in one row of twelve.
Each line is three or four deltas of one run, at a load average of 40 to 65. CPU leaves out compilers and the loader. The four engines agreed on the totals after each run.

| Shape | Seconds until all have applied | Nodes' CPU-seconds | Loader's |
| --- | --- | --- | --- |
| The main job | 0.69 to 0.92; once 1.4 | 1.8 to 1.9; once 2.6 | 0.7 |
| A random UUID key | 0.73 to 0.87 | | 0.8 |
| Evenly spread updates | 0.58 to 0.76 | | 0.8 |
| Parquet | 1.14 to 1.30 | | 4.1 |
| A UNIQUE text column | 1.34 to 1.53 | 5.3 to 5.8 | 0.8 |
| 5 of 200 columns | 5.7 to 6.8; up to 8.6 in another run | 26, and up to 37 with merges | 0.7 |

So the key and the spread cost nothing at this size.

## Five of 200 columns

A partial change is [filled in](partial-changes.md) and staged whole. Of the 26 CPU-seconds, the memory node's fills took 7.4, the gateway 5.3, and the four applies about 10.

| Change | By itself |
| --- | --- |
| A copy gathers columns directly (`RowGatherer`). It had written each row in the row codec and decoded that, with a call for each NULL | The fill fell from 3.4 times the same node's apply to 1.5 |
| The gateway keeps a filled column as it came, where no row needs a default or is a delete | From 1.1 times its dealing to shards to 0.1 |

Both are ratios within one profile, since the machine's speed varied by a factor of two. They take about 5 from the 26, which leaves **11 times a main delta**. One later pair of runs, at a load average of 130,
had 32 to 37 CPU-seconds against 42 to 52, and was acknowledged after 5.3 to 5.7 s against 6.4 to 7.4.

Reading the code caught a mistake in the second change. A column that was added with a default gives that default to absent rows too, so a new row would have kept it after `DROP DEFAULT`.

No tuning reaches the goal: the applies alone are five times a main delta, because every engine stores the whole new version. The engines would have to store patches.
That needs a new format in all four, reads that look through a chain of them, and merges that fold them; history, cold files, catching up and the scrub would see folded rows. It is not built.

## UNIQUE

The 3.6 further CPU-seconds are spread over four steps.

| Step | CPU-seconds | |
| --- | --- | --- |
| Reading the stage back, and gathering the changed values | 1.0 | A shared write read all of it twice, and dropped what it found the first time. It now stops early, which took about two fifths off the reading |
| Looking up each row's old value | 0.7 | Cache misses, one for each run. They could be taken together |
| Scanning the column for the changed values | 1.0 | Half is a merge into key order, which the check does not need. **It grows with the table**; the index is asked only for up to 4,096 values |
| The row engine's index | 0.4 | |

The gain is too small to show in the time on so busy a machine, so the figure stays at **about twice a main delta**, and nearly three times its CPU.

## Parquet

Columns already go from the file to packed COPY with no text between. Ten million rows took the loader 13 to 15 CPU-seconds with the quick compiler alone, 15 with both, and 25 as text. Two fifths are reading columns into vectors and packing them, two fifths the library,
and an eighth is collecting garbage in a heap that is still growing. By arithmetic, on a loader of six cores that is about a second more than CSV takes. Nothing was changed.
