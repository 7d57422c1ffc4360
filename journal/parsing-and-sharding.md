# Parsing, sharding and packing a bulk write

## The problem

At c05cd8d a gateway spent 730 ns a row, in a profiled cluster, between the socket and a packed chunk. Other shapes were
worse for each byte: a random (UUID, INTEGER) key with quoted text 1.3 times, and 150 sparse columns 3.9 times, since
every NULL was parsed, copied three times as eight bytes, and only then dropped.

Throw-away prototypes, for integer keys and short ASCII text only, had shown:

| Prototype | Before, ns a row | With it |
| --- | --: | --: |
| A parser with no branch on the data, into vectors | 280 | 131 |
| The same with the Vector API | 280 | 121, not worth an incubating module |
| Whole rows straight into shard buffers; the whole gateway | 528 | 284 |

## What was built

Rows in shard buffers were not taken: they need a bound on each value's length, and NULLs would cost as much as values.
Instead every step serves all types, and the general parser remains behind it for odd rows and for every error.

- **Bitmaps of a block** (`Marks`, `RegularLines`) find the fields, quoted ones too.
- **A column's present cells** are converted in a run (`Cells`, `PlainValues`) and then spread among the NULLs.
- **A piece for each shard** (`ShardPiece`) holds a bit for a NULL. Where values go is worked out once for all the columns
  that are NULL in the same rows (`Reordering`).
- **The sort** takes two radix passes over the leading bits of a key's distance from the least. A UUID took eight.

`CopyTest` compares all shortcuts with the general parser on damaged input, and `PackerTest` compares chunks, byte for byte,
with a sorted map's.

## Measurements

One thread, CPU ns a row, best of six to ten passes over 100 to 130 MB, on a 32-core machine that was busy with other work.
Runs of one build differ by a fifth.

| Shape | Build | Split | Parse | Key | Shard | Sort and pack | All | ns a byte | Heap bytes a row |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| The main job's CSV | Before | 13 | 231 | 7 | 49 | 140 | 439 | 4.2 | 123 |
| | After | 11 | 152 | 2 | 48 | 82 | 294 | 2.8 | 63 |
| The same, run in turn in a busier minute | Before | 16 | 250 | 8 | 62 | 172 | 507 | 4.9 | |
| | After | 18 | 197 | 8 | 84 | 123 | 430 | 4.2 | |
| Those rows as text | Before | 90 | 263 | 6 | 49 | 145 | 553 | 5.3 | 123 |
| | After | 18 | 182 | 9 | 83 | 121 | 413 | 3.9 | 63 |
| Those rows in binary | Before | 65 | 351 | 9 | 59 | 184 | 668 | 4.9 | 324 |
| | After | 66 | 246 | 3 | 87 | 146 | 548 | 4.0 | 63 |
| (UUID, INTEGER) key, NULLs, bytes, quoted and non-ASCII text | Before | 105 | 485 | 24 | 61 | 155 | 829 | 6.8 | 167 |
| | After | 17 | 282 | 6 | 76 | 86 | 468 | 3.8 | 122 |
| 150 columns, nine in ten NULL | Before | 58 | 2,376 | 14 | 668 | 1,795 | 4,910 | 19.0 | 345 |
| | After | 33 | 603 | 8 | 315 | 510 | 1,469 | 5.7 | 185 |

The first pair was run an hour apart; all the others in turn, in one minute.

On a default cluster of 32 cores under 20,000 reads a second, with `load` in eight streams, the best load of each shape was applied
in 2.2 s a GB for the main job, 1.9 for the UUID key and 4.7 for the sparse table. The last two tables were far smaller, and were
sent the same rows three times: the others took 2.7 and 3.7, and 5.1 and 15.3.

At 8c985846, with that day's changes to the engines too, three runs alternating with c05cd8d on a quiet machine of 32 cores, each of
20 million rows and four deltas of 10 million under the same reads, with no warm-up of the readers:

| Seconds | c05cd8d | 8c985846 |
| --- | --- | --- |
| The worst delta, applied | 6.70, 3.49, 4.38 | 3.06, 3.27, 3.60 |
| The first, acknowledged | 2.52, 2.08, 2.50 | 1.84, 1.90, 2.22 |
| The third, acknowledged | 4.58, 1.77, 1.71 | 1.29, 1.20, 1.38 |
| The fourth, applied | 4.45, 2.91, 3.10 | 2.15, 2.23, 2.30 |

So the worst takes 0.75 of the time, where the aim was 0.6. It is always the first delta, and the first two are acknowledged half a
second later than the rest. The guess, not tested, is compiling: the base has neither deletes nor shuffled keys.

The packing column includes other work of the same day on `PackedLongs` and `Dictionary`. Before that, the new sort and the
pieces alone took it from about 125 to 96 for the usual shape, and from 1,200 to 580 for the sparse one.

| Step, by itself | Gain |
| --- | --- |
| Marking 104 bytes in one loop that stores a byte for each word | 15.4 ns. The compiler does not vectorize it |
| The same as a loop into longs, then a loop that narrows them | 1.5 ns. Taken; the Vector API is not needed |
| The splitter counts breaks and quotes a block at a time | Quoted CSV 84 to 16 ns, text format 72 to 12 |
| Bitmaps and runs, listing cells by `rows[count] = row; count += present` | Parsing 215 to about 165 |
| Listing them from a bitmap that like columns share | That listing from 18% of parsing to 8% |
| Keys of one length encoded a column at a time | 5 to 2 ns; (UUID, INTEGER) 13 to 4 |
| Each format's own copy of the loop over a run | 131, 157, 156 against 134, 148, 193 for one shared loop. Removed in b89123d5 |

## What fell short

- The parser does not reach the prototype's 0.47 of the old time, but about 0.7. Its profile is flat. It pays for NULL markers,
  signs, any length of text, and the bounds checks of an indirect list of cells.
- Dealing to pieces is slower than the old gather for dense rows, 47 against 40 ns, and 175 against 129 while other cores
  saturate memory. The likely cause, not shown, is that it writes 64 cold places a column at a time. Packing wins back more.
- Sparse rows still cost a gateway 1.4 to 2.5 times the usual for each byte. A segment's vectors, NULLs included, take 4.6 MB and miss the
  cache. The cure is to keep columns dense from the parser to the pieces, which means a batch that can hold them so.
- Parquet goes through strings and COPY's text format: about 5.6 CPU-microseconds a row in the loader, for a file of 1.2
  million rows and with its compilers, against 1.1 for gzip or zstd and 0.4 for plain CSV. Cheaper date formatting and escaping were
  put in and not timed. Binary COPY from whole columns is the next step.
- The loader's start, from a log of class loading: 55 ms for the JVM, 85 to log in, 45 to open the write and its streams. A thread
  now compiles the password's stretching during the first connect; its gain was not separated from the noise.
