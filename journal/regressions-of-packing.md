# What the packed layouts had made slower

## The problem

[Packed rows](packed-rows.md) and [lazier merges](applying-large-writes.md) left five things slower than at c05cd8d, and two tests
weaker. This entry says which were cured, and gives a fresh ledger of the apply.

## How it was measured

A throw-away harness merged the main job's real chunks, for one to three shards, into the real engines. The machine was shared, and one
build took 165 or 260 ns a row from one second to the next. So two or more builds ran in one JVM, under a class loader each, taking turns at
every timed step. Times are thread CPU time, each of one such run. Compare only figures in the same row.

## Each change by itself

| Change | c05cd8d | Before | After |
| --- | --: | --: | --: |
| Memory lookup of a random key, µs, with upkeep after each delta: flat frames, and buckets searched by the word | 0.5 to 0.65 | 1.9 to 2.2 | **1.1 to 1.2** |
| The same over eleven runs that await their merge | 0.58 | 2.65 | **2.0** |
| The same once they are merged | 0.56 | 0.79 | **0.76** |
| The same for a hundred hot keys, merged | 0.09 | 0.45 | **0.36** |
| Row engine, (BIGINT, INTEGER) key, ns a row for three columns: ranks from the bits that vary | 111 | 208, beside 114 | 83 |
| The same with a (UUID, INTEGER) key | 166 | | 125 |
| Apply of 150 sparse columns, ns a row: a batch is counted by the cells that it has | 1,131 | 1,518, beside 965 | 1,207 |
| Its garbage, bytes a row | 132 | 1,340 | 117 |
| Column engine after ten deltas, ns a row for the key and a number: rows chosen by the word | 12.4 | 13.7 | 11.4 |
| The same for two strings and a number | 19.6 | 25.3 | **24.8** |
| Analytic engine after ten deltas, the key and a number: the same change | 6.9 | 11.5 | **9.2** |
| The same for two strings and a number | 11.3 | 17.1 | **14.9** |
| Column lookup, µs: a bit says whether a row has ended | 72 | 114 | **94** |
| Garbage of a memory apply, bytes a row: index builders are kept | 37 | 55 | 27 |
| Garbage of a column apply: one packer for all stamps, and directories read as far as needed | 208 | 39 | 27 |
| Row apply, ns a row: the common step is checked without a branch | | 119 | 111 |
| An apply of one row, µs, row and memory: not changed | 8.2, 10 | 11.6, 21 | **The same** |

Figures in bold are still slower than c05cd8d's. That release kept each row in memory as the bytes that a lookup returns, at 120 bytes a
row. Spelling them from 35 takes 0.3 µs, and each run that is probed adds about 0.1. Half of a one-row apply is the folding of small runs,
and its profile is flat. At a hundred rows the two are level. Merges of sparse columns still unpack every column, and took several times as
long as c05cd8d's, which copied bytes.

## What failed

- **Overlapping a lookup's cache misses** (e0ecec25, removed in b2d67d42). It found every run's bucket,
  read them all in a tight loop and then looked. Over eleven runs it took 2.19 µs against 1.98, and over five or so 1.09 to 1.32 against 1.14
  to 1.21. We had taken the gain of the flat frames, which came in the same commit, for its. We suspect page walks, and did not show it.
  Keeping references out of its arrays, for the collector's sake, changed nothing either.
- **Merging analytic parts at c05cd8d's size** (ede236ae, undone in 53713680). Inside the engine a scan of one part
  takes 7 to 11 ns a row and of eleven 9 to 15, but the report through SQL took 0.34 to 0.38 s with the merges and 0.30 to 0.41 without.
  They cost 50 bytes and 500 ns a changed row in the harness, and the last four commits of ten took 2.3 to 2.8 s against 1.3 in the quieter pair of runs. We blame the disk: a checkpoint is
  paced by its stage's bytes, and writes a merge's output too. The run was not repeated after the undoing.
- **Touching 512 rows of each chunk ahead**, and not one window's: 134 ns a row either way.
- **Least and greatest strings without a branch**, with no streams for each batch: 119 ns either way for the analytic apply. They stayed.

## When the row engine merges

Its test allows a scan to read twice what it read at first, and had been loosened to three times. The limit is now 0.45 to 0.48 of the entries, and
the sample has 512 keys, since 128 were out by four points. A first try at 0.40 to 0.48 rewrote nearly every shard within ten deltas, for 92
bytes a changed row against 36. The bound is statistical: a shard at the late end may pass it by a point or two.

## The ledger

Nanoseconds for a changed row of the main job, in the quietest runs. A delta is ten million rows.

| Step | c05cd8d, in a quick hour | The prototypes, in a slow one | Now | Garbage, bytes |
| --- | --: | --: | --: | --: |
| Merge, for each of four holders | 73 | In the next four | 60 | 19 to 24 |
| Row | 80 | 122 | 55 | 30 |
| Memory | 210 | 235 | 71 | 27 |
| Column, of which stamps are half | 145 | 279 | 101 | 27 |
| Analytic | 58 | 122 | 57 | 14 |
| All four | 783 | 758 | 524 | |

In a cluster, with every core busy, the same work took 8 to 10 CPU-seconds a delta on twenty cores, and the compilers 0.7 more. So the apply is bound by
the processor. The merge is nearly half of it, and near its floor in this form: 64 ns with forty chunks, 53 with ten and 49 with two, and the
same without safepoints in loops. No loop of the rest is more than a seventh of it. A further third would take vector instructions, or
strings that stay packed from chunk to file.

The column engine ran alone for the last tenth of a second of most deltas, so it now has half as many threads again.

## The whole job

Two runs each on a quiet machine, alternately, with and without all these changes. The analytic merges were still in. The first pair waited
for the host's cores, 109 s without and 367 s with, and in the latter reads fell seconds behind.

| | Without | With |
| --- | --- | --- |
| Acknowledged to applied, median of ten, s | 0.92, 0.80 | 0.90, 0.70 |
| Worst of ten, s | 3.2, 2.7 | **3.8, 3.5** |
| Totals on all four engines together, right after the last delta, s | 3.5 to 4.2, 1.9 to 2.9 | 1.2 to 2.2, 1.7 to 2.1 |
| The same later | 1.0 to 1.4, 0.9 to 1.1 | 0.6 to 1.0, 0.55 to 1.0 |
| Bytes written a changed row | 250, 231 | 285, 270 |
| From the last until quiet, s | 16, 18 | 17, 24 |

Totals got quicker at both times, so their ratio is still 1.9 to 3.5. Three causes were seen. The first totals share twenty cores with the readers and with
every node's checkpoints. The analytic engine's first scan matches keys, which later ones need not. And in the memory engine 63% of the first scan lay in one
method, which a later profile found in the first compiler's code; its loops are now methods of their own.

## A table ten times the size

The same deltas of 156,000 rows went to shards of 312,000 and of 3.1 million made-up rows, as in tables of 20 and 200 million. The merge, which does not
see the table, adds 60 ns to each.

| ns a row | Small | Large | With the merge |
| --- | --: | --: | --: |
| Row | 55 | 60 | 1.04 |
| Memory, in a run that varied threefold | 162 | 66 | Under 1 |
| Analytic | 57 | 60 | 1.03 |
| Column | 98 | 138 | **1.25** |
| Column, with keys spread evenly | 115 | 169 | **1.31** |

Taking the memory engine as level, the four together come to 1.1. The column engine reads the keys of every chunk that a delta touches, and searches them.
