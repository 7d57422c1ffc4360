# Rows packed by the bit

## The problem

Over forty deltas the row and memory engines wrote 510 of the 860 bytes that a changed row cost, into byte-identical files
of 83 bytes a row. A row took 120 bytes in memory. The first delta doubled all 64 hash indexes at once (2 CPU-seconds), and all
shards reached each merge together. Prototypes had shown:

| Change | Before | With it | Verdict |
| --- | --: | --: | --- |
| Merging chunks into bit-packed rows, ns a row | 275 | 118 | Taken, from plain batches |
| Those rows under one hash index, with 16-byte headers | 546 | 190 | The rows are taken; the index and headers are not |
| The memory table with no sorted run | 546 | 328 | Leaves ordered scans no home |
| Pages under LZ4 (60 bytes) or Zstandard (52) | | +182, +559 ns | Packing gives 35 for less |
| Merging 16 runs at a time, bytes a changed row | 337 | 178 | Taken further |

## The rows

A frame for each 4,096 rows gives every field its base, step and width; `docs/formats/row-runs.md` has the layout. The prototype
needed integer keys and short ASCII. Here every type is a few fields, so there is no fallback to keep equal.

- Strings of one length up to 32 are words, so a UUID or composite key takes the same path as a BIGINT. Five capitals span 37
  bits as a number and vary in 25, so a field takes the narrower of a range and a mask of varying bits.
- A row says how long it is, so pages have no slots. Walking 110 rows is small beside reading them.
- A deletion is only its head. With the full width, the deletions that partial merges leave would have cost 24 bytes each.
- Fixed fields would give 150 sparse columns their full width in every row. Columns under a third full keep the old varints.
- A page of format 1 is repacked as it is read, and upkeep rewrites its run. That keeps the old layout to one small class. Rewriting
  at the start would have held a large node down for minutes.

Merges and scans take a window of keys from all runs, sort it by two radix passes, and unpack only the rows and columns that are wanted.

## The memory engine: an index for each run

One index for a shard must grow, must check the key of each row that it replaces (a second cache miss), and needs headers for chains
and `sys_to`, and epochs to free memory. Short ranges of keys would still have gone to disk. So memory now holds sorted runs, each with
hash buckets of 5.3 bytes a key that are built once, in the cache. An apply touches nothing that was there before, whatever the table's
size. The price is a cache miss for each run in a lookup, where there was one in all.

Its files are then only a log with thin filters. Since they can answer everything, a copy that does not fit is simply not kept in
memory, the largest first. Before, it failed its apply, was opened afresh, and failed again for ever.

## When to merge

The old rule compared sizes, so it took inserts for garbage. Each run now samples the keys of least hash, and the samples give the share
of entries that are current without a read. With 128 keys that is good to a few points: a test that expected at most 2.5 times the bytes
of a clean copy saw 2.7. Each copy raises its limits by a share taken from its last key, which spreads a table's merges over many deltas.

Keeping a merge's inputs as history, and writing only the current rows, was worked out and not built: it writes about as much over
forty deltas (36 deltas' worth against 38) and keeps nearly twice the disk.

## Figures

A throw-away harness on one thread, with real files and made-up rows like the main job's: 780,000 a shard, then deltas of 156,000, with
upkeep after each. Times are the thread's CPU time and leave out the merge of chunks. The machine was shared, each figure is of one run,
and the same code varied by half or more. The bytes are exact; the times only rank. Each cell is the old layout, then the new.

| BIGINT key | Row | Memory |
| --- | --- | --- |
| Bytes written for a changed row, ten deltas | 170, 36 | 84, 35 |
| The same over forty | 328, 76 | 179, 35 |
| Apply, median ns a row, of ten | 203, 103 | 302, 109 |
| The same of forty | 148, 84 | 325, 121 |
| Upkeep over forty, ns a changed row | 361, 281 | 477, 341 |
| Heap allocated by an apply, bytes a row | 37, 25 | 37, 38 |
| Scan of three columns after ten deltas, ns a live row | 136, 95 | 84, 43 |
| Ordered scan of all columns | 281, 152 | 256, 95 |
| Lookup of a random key, µs | 8.5, 9.2 | **0.6, 1.9** |
| Lookup five deltas back | 6.5, 8.9 | 5.2, 0.9 |
| Native memory for a live row after ten deltas, bytes | | 120, about 65 |

| (BIGINT, INTEGER) key | Row | Memory |
| --- | --- | --- |
| Apply, ns a row | 152, 81 | 350, 182 |
| Scan of three columns | **100, 154** | **52, 67** |
| Lookup, µs | 6.4, 5.2 | **0.6, 2.3** |
| The five rows of a first column, µs | 30, 26 | 48, 10 |
| A first column that the shard lacks, µs | 28, 3.5 | 41, 2.0 |
| An apply of one row, µs | **3.2, 6.5** | **3.7, 11** |
| An apply of 100 rows, µs | **57, 68** | **67, 107** |

| Row engine | Apply, ns a row | Bytes written |
| --- | --- | --- |
| (UUID, INTEGER) key | 160, 137 | 194, 52 |
| Text keys with a long prefix | 163, 102 | 227, 44 |
| 150 columns, 8% full | **692, 1,274** | 186, 85 |

With ten times the table (310,000 and 3.1 million rows a shard) an apply took 109 and 91 ns in the row engine, and 167 and 115 in memory.

What got worse is in bold. These were our guesses at cures, and [a later entry](regressions-of-packing.md) says which held:

- **Sparse applies.** A batch of 150 columns passes the 2 MiB at which `RowPacker` cuts a group, so it is copied in slices (1,375 bytes
  of heap a row). Count only the cells that are present; but keep a packed group under the 4 MiB that `HashIndex` can address.
- **Scans of composite keys.** The 22 bits by which `WindowOrder` sorts do not reach the second column, so a prefix's rows all tie and
  are compared. Sorting by the bits that vary, as a field does, should end that.
- **Lookups in memory** take their misses one run after another. They could be taken together.
- **Tiny applies** pay for a frame and a footer, twice in the memory engine. `applyAll` spreads that over the deltas that have gathered.

The filter on a key's first column is all of the gain for a prefix that a shard lacks: without it a short range cost 45 µs in the row engine
and 13 in memory. The profile of a large apply is flat: the write 10%, then hashing, fitting fields and filling buckets at 4% to 6% each.

## Large and wide rows

A test with 36 rows of 7 MB in one COPY, on a heap of 187 MB, still failed after the engine held such a row once and not four times. The
heap dump showed the rest in the merge of chunks, on four threads. Applies now wait for room by their stage's size. The guess for
300,000 rows of 500 NULLs was the scan's batches, which were indeed counted as stored; but the node died earlier, because a change
of under 64 KiB counted as small and was unpacked whole, to 21 MB. Counting a change's cells cured that, but not a long string that repeats, so the check of its
unpacked size in `SmallChanges` was kept instead. Looking for what the dump held also showed that each run in memory kept its builder's
megabytes of scratch alive through a callback.
