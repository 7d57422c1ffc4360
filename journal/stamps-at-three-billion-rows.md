# The column engine's stamps at three billion rows

A delta of 10 million rows changes one row in 300 of such a table: about nine old rows in each chunk. Two costs followed the table
and not the delta. Both are mended: the apply's by [locators](#locators), after the trials that come before that section.

Figures are thread CPU in ns for a changed row, in one shard, on a busy machine, with every file in the page cache. Small shards keep the ratio of delta to table.

## The checkpoint

A chunk's stamps are a list, in no order of delta, since a reload and a merge's catching up both reverse it. So the search for the stamps since the last
checkpoint walked all of them, three times for each checkpoint. Each stamp now holds the greatest delta of itself and the older ones, and the
search stops there. The file's size is counted as it is written, which saves one walk; that was not timed apart. A stamp takes 8 bytes more, and the files are as they were.

| All upkeep, over 720 spread deltas | Before | After |
| --- | --- | --- |
| 1.5 million rows, integer key | 13,050 | 1,910 |
| The same, UUID | 11,750 | 2,130 |
| 366,000 rows, integer key, three pairs | 16,200 to 16,800 | 4,060 to 4,430 |
| The same, UUID | 15,700 to 18,000 | 4,010 to 4,880 |

Applies and bytes written did not change. Keeping the list sorted would do as well, but an insertion into an immutable list copies it.

## The apply

It read the keys of every chunk that a delta fell in, which is every chunk. The goal was at most 1.5 times the cost at 50 million rows, with nothing left to reads.

| Apply before (bytes read) | 50 million rows | 3 billion, first 30 deltas | Goal |
| --- | --- | --- | --- |
| Integer key | 173 (22) | 832 (734) | 260 |
| UUID | 346 (148) | 2,570 (5,040) | 520 |

Late in a day of 720 deltas it costs over twice as much again, as segments gather. With UUIDs, over half of it is in `pread`.

### Trials

A stand-alone program sought a delta's 156,250 keys in one sorted file of a full shard's keys, and made no stamps. Its pages were 512 bytes with a checksum each. Each page's first key
was on the heap, and for UUIDs a filter of 10 bits a key. Medians of two runs:

| Finding the rows | Integer: 50 million | 3 billion (bytes) | UUID: 50 million | 3 billion (bytes) |
| --- | --- | --- | --- | --- |
| Read whole chunks, search in place | 26, 20 | 200, 170 (599) | 43, 42 | 862, 875 (4,799) |
| One `pread` for each page | 41, 32 | 577, 463 (255) | 172, 158 | 947, 952 (324) |
| Pages of a mapped file | 23, 20 | 114, 109 (255) | 35, 37 | 302, 328 (324) |

The goal leaves 87 ns for growth with integers, and 173 with UUIDs. Mapped pages grow by 90 and 280, with one segment and no stamps. A first pass over a new mapping took 270 to 760.

| Other options | Result |
| --- | --- |
| Small pages by `pread` | Fifteen times fewer bytes with UUIDs, and no quicker: a call costs as much as 5 KB of copying |
| Stamp later, for many deltas in one pass | This is the analytic engine. Its first report after a delta takes 23 ns a row against 17 for the second, and 46 against 17 with UUIDs. That is work left to reads |
| Fingerprints of keys in memory | A match must still be checked against the key, or an insert could end another key's row. They spare only the inserts' reads, as the filter does |
| Compare packed strings without a copy, in the engine | No gain alone: 2,850 and 3,050 against 2,570. At 13 keys a chunk the search unpacks the chunk and never compares so |
| That, and searching key by key up to one in 48 rows | 2,450 to 2,720 against 2,980 to 3,480 with UUIDs, in three pairs. Not landed: other searches share that threshold, and they were not timed |

### The design that seemed to come nearest

1. In a new format, a segment's keys lie in pages of about 512 bytes with their own checksums, and its footer has each page's first key and a filter. Older segments are probed as today until they are merged.
2. `Disk` gains mapped reads, with the simulation's faults, and turns a fault in a mapping into the error of a failed read.
3. The probe takes pages where a delta has fewer keys than a chunk has pages, and whole chunks otherwise. It finds the pages of a batch first, so that their cache misses overlap and the disk can be asked ahead.
4. A delta's stamps are one packed list for each segment, not an object and a copied bitmap for each chunk.

By arithmetic from the trials, that is about 1.5 times for integers and 1.8 for UUIDs with one segment, and more with each other large one. First keys and filters take 1.5 bytes a row, or 4.5 GB.
It also needs the keys in the page cache: 6 GB, or 49 GB with UUIDs. From a disk, pages of 4 KiB hold 256 UUIDs, so a delta touches over 40% of them whatever the layout.
So we took it that no exact apply could meet the goal with random keys. That was wrong where the keys are cached.

## Locators

The floor is a cache miss to learn a key's row, one to compare the key there, and one to mark the row. A miss takes about 100 ns alone and 10 to 15 among many, so the floor is 30 to 45 ns for an update and 15 for an insert.
Ordered pages missed it because a page is several lines, must be searched and summed whole, and tells little of a key that is absent.

A locator is a hash table for each 16 chunks, in lines of 64 bytes with their own checksums. A line gives a row, and the key is compared where it lies packed in the segment, unchecked. A match needs no checksum, since damage
would have to turn a key with the same tag into the very key sought. Anything else goes to a checked read. It is derived, so no manifest names it: no format changed, and old segments get one too.

| Option | Result |
| --- | --- |
| **A hashed line, then the key in place** | Chosen. 6.4 bytes a row, and one mechanism for any key |
| A fingerprint wide enough to need no comparing | Not built. 52 bits would end a wrong row about once in ten years, by arithmetic. 80 bits take 14 bytes a row |
| A copy of the keys in small pages | Not built. 15 bytes a row with UUIDs, and each middle segment would need a filter too |
| Tags in row order, under fences | Not built. 2.3 bytes a row, but fences tell little of keys that differ only far from their start |
| One table for all segments | Not built. Each merge would rewrite it |

Stamps changed with it. A delta used to copy a bitmap of 512 bytes and make three objects for each eight rows. Now a segment has one bitmap, set in place after the delta's stamps are listed, so that a reader can take out the later ones.
After a checkpoint the stamps are read from their files, and only by reads of earlier deltas. The heap keeps a bit a row.

One full shard, 156,250 changes a delta, old and new side by side. Medians of the later 12 of 24 deltas, two runs, before the last step below:

| Apply (bytes read by calls) | Before: 50 million | 3 billion | After: 50 million | 3 billion |
| --- | --- | --- | --- | --- |
| The main job's updates | 182, 202 | 488, 512 (631) | 155, 199 | 193, 200 (21) |
| Spread evenly | 202, 206 | 636, 689 (726) | 234, 267 | 227, 249 (29) |
| Random UUIDs | 452, 525 | 2,282, 2,332 (4,995) | 493, 512 | 460, 480 (93) |

The other engines' applies are no dearer at three billion rows than at 50 million: 81 to 130 against 122 to 187.

| Step | By itself |
| --- | --- |
| Locators and the new stamps, not timed apart | Three billion rows, 12 deltas: 776 to 278 spread, 2,137 to 678 with UUIDs |
| Largest located segment first, settling only on a current row; positions listed before they are touched; a checksum of half the line. Not timed apart | 50 deltas: 327 to 216, and 518 to 364 |
| A search remembers where each chunk's keys are, and prefetches no small run | At 50 million the new stamps had cost up to 12%. Medians of 11 runs of ten deltas, old, before and after this step: 141, 149, 145 for the main job's updates, and 168, 169, 159 spread |
| The loop of `PackedLongs.select` keeps its fields in locals | First scans, in one run: 12.4 to 11.1 ns a row |
| Copying strings in one pass, for merges | 2 to 6% of upkeep in four pairs, and a loss in one of two others. Not kept |

Over a whole day of 720 deltas, in which the table grows to 5.2 billion rows, middle segments gather and each costs a search:

| Median apply | First 90 deltas | Last 90 | Mean of the day |
| --- | --- | --- | --- |
| Integer key | 247 | 420 | 335 |
| UUID | 464 | 701 | 604 |

So the day's mean is about 1.3 times the cost at 50 million rows, and its end 1.4 to 1.7 times.

### Left

- All of this is with the files in the system's cache: 27 GB with integers, where 7 did before, and 63 with UUIDs. From a disk it was not timed. A fault in a mapping holds up the JVM's safepoints for as long as the disk takes.
- A restart builds the locators again, and applies cost what they did before until it has.
- A segment of 4 million rows gets one even if its table is only ever appended to.
