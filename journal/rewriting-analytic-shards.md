# When the analytic engine rewrites a shard

## The problem

After 32 deltas, a shard was rewritten whole once its newer parts had an eighth of the oldest part's rows. The shards of a table grow alike, so all 64 fell due
after the same delta: over 100 GB at three billion rows.

## Taking turns

A copy's patience would not do. It counts the copies that one node has opened, so with one shard on each node all have the same. The factor is now from 2/3 to 4/3, by a hash of the oldest part's last key, as in the row engine.
It multiplies both the eighth and the 32 deltas, since tables of middle size are held by the second. By arithmetic, at three billion rows the first rewrites spread over deltas 25 to 50, and later ones drift further apart.

## Bytes against reports

One shard of 732,000 shipments and 720 spread deltas of 2,441 rows, which is the ratio at three billion. Every seventh delta was followed by a scan of three columns. Thread CPU, two runs each, side by side on a busy machine.
The other ranges also waited for 32 to 64 deltas.

| Due at | Bytes a changed row: integer key, UUID | Upkeep, ns a changed row | First scan, ns a row: integer key | UUID |
| --- | --- | --- | --- | --- |
| 1/8, as it was | 400, 577 | 4,830 to 5,110 | 24.5, 25.5 | 47.5, 46.0 |
| 1/8 to 1/4 | 293, 429 | 3,800 to 4,050 | 24.3, 26.0 | 49.8, 48.6 |
| 1/4 to 1/2 | 218, 273 | 2,850 to 3,250 | 24.9, 26.4 | 55.7, 54.1 |
| 1/2 to 1 | 193, 234 | 2,490 to 2,920 | 26.1, 27.1 | 61.6, 58.7 |
| **1/12 to 1/6**, chosen; one later run | 396, 531 | 4,870, 4,760 | 24.2 against 23.1 | 45.2 against 47.5 |

Waiting for 1/4 to 1/2 would halve the bytes and save two fifths of the upkeep. But the first report after a delta would take 17% longer with UUIDs, and 2 to 4% with integers, and reports must not get slower.
So the mean stays at an eighth, and the gain is only that rewrites no longer come together. A first scan matches every key again. If it kept its findings and matched only the new part, the longer wait would cost little.

## Keeping the findings, and waiting for a quarter

That is now built. A whole scan of the latest delta sweeps only the parts that are new to it, and then seeks their keys in the older ones, whose bitmaps it has. So the rewrite is due at 1/6 to 1/3.

| First scan, ns a row; 2.9 million rows, or 1.5 in the last line | Before | After |
| --- | --- | --- |
| UUID, a scan after each delta | 30.9 | 20.1 |
| UUID, after every seventh, on 5.9 million rows | 33.2 | 23.7 |
| Integer key, after each delta | 14.9 | 14.2 |
| Integer key, after every fourth or seventh; five runs | 15.9 to 16.8 | 14.6 to 16.9 |
| UUID, after every 47th, which is too many new rows to seek | 33.6, 33.7 | 36.5, 34.9 |

- Seeking lost to the sweep for integers once seven deltas were new (18.6 against 16.0), since their sweep is a bitmap. They seek only up to one new row in 128.
- The last line was at first 41 to 42. Mixing a UUID's two words in place of the general hash gave 40, and a filter before the oldest part's probes the rest. It is still about 6% slower than before.
- Not noting the oldest part's integer keys gained about 1%, within the noise.

## The day's upkeep in all four engines

An eighth of a shard of three billion rows and 720 spread deltas, all history kept, all upkeep after each. Old and new side by side, one run, on a busy machine. CPU-seconds and gigabytes are scaled to one whole delta.

| Before, after | CPU: integer key | UUID | Written: integer key | UUID |
| --- | --- | --- | --- | --- |
| Row | 11.4, 11.2 | 14.3, 13.4 | 1.8, 1.8 | 2.5, 2.5 |
| Memory | 20.5, 17.6 | 21.9, 19.1 | 1.4, 1.4 | 1.9, 1.9 |
| Column | 13.5, 11.0 | 17.5, 12.9 | 1.5, 1.6 | 2.1, 2.2 |
| Analytic | 35.4, 20.9 | 41.3, 27.3 | 4.2, 2.5 | 7.2, 4.6 |
| **All** | **81, 61** | **95, 73** | **8.8, 7.3** | **13.7, 11.2** |

A calmer run of the new code gave 52 with integers. The row and memory engines' gain is from `RunMerge`: every run had an equal share of a window, so beside 47 small runs the large one gave 170 entries at a time. Shares by size also made their scans 14 to 18% quicker.

A merge costs 200 to 300 ns for each row that it writes, and its profile is flat: unpacking, ordering, copying, packing and writing each take a tenth to a fifth. We put its floor at 120. The rest is how often a row is written, 4 to 7 times a day here, which is traded against reports.

Forty of the main job's deltas on 50 million rows are hardly changed by any of this. Means of seven shards, one for each patience:

| For a changed row | Row | Memory | Column | Analytic | All | Floor |
| --- | --- | --- | --- | --- | --- | --- |
| Bytes, without the stages' 72 | 77 | 35 | 67 | 71 | 250 | 140 |
| Upkeep, ns | 397 | 348 | 499 | 618 | 1,860 | 1,000 |

About half of what those merges write is ended rows on their way to history. Leaving them in the old file, as history, would save that, but keep a second copy of its current rows on disk. It needs a new format in three engines, and is not built.
