# From a commit to "applied" in the column-wise engines

## The problem

Each of four holders merges about forty sorted chunks a shard, and hands its engine the rows. A profile of the full-size cluster at
c05cd8d gave 837 ns a changed row for the four merges, 258 for the column apply (122 of them stamps) and 119 for the analytic one, and
about 4 KB of allocation a row in all. Collections and their safepoints delay readers.

## What an engine is handed

| Option | ns a row | Verdict |
| --- | --- | --- |
| Lanes of numbers that never become strings again (a prototype) | 237 to 102, merge and packing | It needs an integer key and narrow text, and a second encoder in each engine for merges, restores and small writes |
| One merge for four holders, shipped packed | 800 to 292 | Ties every engine to one node |
| The analytic engine adopts chunks as parts | 237 to about 5 | 32 parts a delta; scans 14% slower, lookups 1.6 times |
| Plain batches, made cheaply and lent | Below | Chosen: one path for all types and key shapes |

## Each change

Two shards of the benchmark's data, thread CPU time, the least of several rounds on a machine that was busy. Single rounds varied by
half, so trust the ratios and the bytes.

| Change | ns a row | Bytes allocated |
| --- | --- | --- |
| Values scatter from their bits to their places; dictionaries merge once a shard; vectors come back for reuse | Merge 83 to 60 | 170 to 43 |
| Packing reuses the codes that a column came with, and its scratch | Pack 38 to 29 | 33 to 0 |
| A batch is packed where it lies, with its deletes masked out; replaced rows are found by hashing the batch and streaming each chunk's keys | Column apply with its merge 276 to 233, analytic 168 to 145; stamps from about a third of it to a fifth | 383 to 82, 232 to 57 |
| A key sort that keeps its room | 233 to 219, 145 to 139 | 58, 33 |

In the cluster a delta took 0.73 to 0.92 s from its acknowledgement until applied, against 0.6 to 2.8 s (median 1.1) at c05cd8d on the
same machine. That includes the new row layouts.

We had guessed 40 ns for the merge. The old one was nearer its floor than that: what is left is a sixth cache misses on the chunks, and
many passes of about a nanosecond. Huge pages, another collector and no loop safepoints each changed nothing. Only integer keys were timed.

## Merging less

A row that has ended costs a scan about a quarter of a live one, so segments are now rewritten at two ended rows for each live one, and
not at one. Large merges wait for 8 to 14 runs, by the copy, so that a delta sets off a seventh of them and not all.

The analytic engine merged everything to keep scans quick: 27 ns a live row over eleven parts, and 6 over one. It now matches dense keys
through a bitmap, and remembers a bit for each overridden row until the next delta. Over eleven parts a repeated scan took 14 ns. A
scan forced onto that engine after many deltas is so slower than it was after a full merge, which is the price of 17 to 50 bytes a row.

Merges themselves still unpack, at about 250 ns a row. Running them through the packed merge is the next gain.

## What went wrong

- A new overload `appendRows(BytesVector, rows, count, longest)` hid `appendRows(Vector, rows, from, to)`. It is now `gather`.
- Nodes ran out of heap on 400,000 rows of 1 KB, and we suspected the reused vectors. One apply holds 13 MB. The rows shared a prefix,
  packed to under 64 KiB a shard, and so took the path of small changes, which unpacked them on a virtual thread for each copy. It
  showed only with many cores, and `-Djdk.virtualThreadScheduler.parallelism=32` brings it out on few.
