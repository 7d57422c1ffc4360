# Stamping a table that the cache cannot hold

The row, memory and analytic engines read nothing to apply a delta. The column engine finds each replaced row, so keys that are spread evenly make it read the directory and the keys of
every chunk. Those lay among the other columns: two small reads for every 4,096 rows, one after another.

One shard of such a table, with 156,000 changed keys, and its files dropped from the cache before each delta. Medians of three, on a busy machine:

| Rows in the table | Cached, ms | As it was: ms, MB read | Keys written together | That, and prefetched |
| --- | --- | --- | --- | --- |
| 50 million | 30 | 118, 4 | 39, 9 | 38, 2 |
| 250 million | 45 | 445, 14 | 87, 65 | 69, 10 |
| 1,000 million | 65 | 1,868, 51 | 183, 256 | 130, 36 |

`RunWriter` now holds back about 512 KB of keys and directories, and writes them in one stretch. Blocks are found by their positions, so the format is the same, and old files gain at their next merge.

That alone made the system read ahead into the other columns, half the table in all, which 64 shards at once could not afford. So `SegmentDraft` asks for exactly the stretch.

The cost still grows with the table, by 2 bytes a row, until there are fewer keys than chunks. But those bytes now fill whole pages, so a cache of a fifteenth of the table can keep them.
Stamping later, in the background, would remove the growth, at the price of the analytic engine's slower scans. No whole cluster was timed with such a table.
