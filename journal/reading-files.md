# Reading the files that people have

## The problem

An untidy file must give the clean file's table or a message, and a clean file must cost nothing more.
The loader shares its cores with the cluster, so it cannot afford to look at every byte of a clean gigabyte.

## What was chosen

Send a file unread under a COPY that refuses whatever it would have to guess (`STRICT`), and on any refusal
start over and read cell by cell with FastCSV. PostgreSQL's own rules were not enough: it reads `03/04/2027` as
March, drops an offset from a TIMESTAMP, and joins two rows that each have a `5" nail` into one. The strict
checks lie on paths that plain values never take. A seeded test damages files and checks that whatever passes
unread tidies to the same rows.

Not taken: tidying in the gateway, which would be parallel but would put titles, blank rows and locales into
the hottest parser; and always parsing in the loader. The price is that an untidy row at the end of a large
file costs a second pass, and so does reporting a bad value. Blank lines at the end are common enough to be
cut off beforehand.

A large file is cut at a line break from which three rows have the right width. That is only a guess, but a
wrong cut leaves the piece before it inside quotes, which the gateway refuses. The fingerprint is a sum over
aligned chunks, so that it does not depend on the cuts.

Blanks around text were the hard call. Dropping them would change files that PostgreSQL itself writes, and
refusing them would refuse those. They are dropped only where the header or a typed column shows padding.

Of 79 respellings of one sample, none was misread. Those refused were an extra column, an all-quoted file
with `""`, values such as `#DIV/0!`, and a missing column. The last was a fault: a write that others may join
refuses a COPY of some columns, so such files now go through the write's own connection.

## One reading for a load

An outside check found silent misreads that the respellings had not: `450,-` as -450, a first row dropped under
`--columns`, bytes after a gzip member ignored, and a decimal mark taken from one stray cell of another column.
The root of most was that each file, and each value that could be read only one way, decided for itself.

`Notation` now holds one mark and one date order for the load. Values are compared with the first witness as
they are read, so a conflict costs no pass; only a doubtful value starts the one survey of all files. Three rules
for settling `1.275` were weighed:

| Rule | Trouble |
| --- | --- |
| Any number of the load | One `12,5` among the minimums multiplies every rate by 1,000 |
| Any number of the column | The same, once the stray cell is in that column |
| The column's numbers, if they use the same separator or are the majority (chosen) | A small file with one `1.250` and one `9,90` needs `--decimal` |

Totals and repeated headers pass a strict COPY where the columns are text. Reading all such files cell by cell
would have cost them their parallel parsing, and a check in the gateway would have cost every table. Instead the
loader hashes the first word of each line, only where the first column is text or the file is compressed; otherwise
it looks at the last line alone. A hit means a second reading, which decides by the sums. `Total` alone cannot
decide, since it is also a company. A total with no label, or in a language that is not listed, still loads.

aircompressor's zstd stream takes up to three stray bytes for the end of the file. zstd-jni's stream was tried next, and
misses a cut in any frame that begins in the same buffer as the one before, so `WholeZstd` calls its decoder directly. The JDK's gzip stream ignores whatever is no header. Commons Compress refuses it, but
needs newer versions of three libraries that Calcite pins, so `WholeGzip` compares positions instead.

## A cell with two readings, in any row

`1.250` passed a strict COPY as 1.25, and the loader looked for it in five rows only. So did a quote between tabs that swallowed rows.

| Where to look | Trouble |
| --- | --- |
| The gateway refuses `d.ddd` | It cannot know that a later value settles the column. Nearly every file of doubles with three decimals would be read again cell by cell, at seven times the cost. `--decimal point` would need an option that older gateways refuse |
| The loader looks at every cell | About 0.4 s of CPU for each 100 MB, on the main job too |
| The loader watches a column until one value shows the point (chosen) | Only a column that never shows it pays that |

Three-decimal columns are settled by their scale. DOUBLE PRECISION, NUMERIC and intervals have none, so they need a value or an option; a small file with only `3.141` is now refused.
`1500` beside `1.250` used to count as evidence for a fraction. It no longer does, since people type both.

The loader's user CPU seconds for a delta of a million shipments in eight files, old and new alternately, on a busy machine and without the start-up cache:

| File | Before | After |
| --- | --- | --- |
| The main job's | 0.77, 0.75, 0.67 | 0.69, 0.76, 0.69 |
| The same with whole charges, so that the watch never ends | 0.66, 0.70, 0.75 | 1.06, 1.10, 1.27 |
| The same with tabs, which are searched for quotes | 0.83, 0.75, 0.74 | 0.96, 0.85, 0.85 |

Padding was also decided from five rows. `STRICT` now refuses a padded number, on a path that plain values never take, and the second reading asks for `--trim` if text has blanks too.
Whether a spreadsheet has rounded a column to 15 digits shows in no single value, since one id in ten ends in a zero. So `STRICT`, which sees one value at a time, cannot refuse it. `RoundedNumbers` judges a column's long numbers together, and passes over
empty and short ones. At first only a rounded number in the first five rows had the file judged, since a watch on every cell costs half again as much, as above. Now `LongDigits` searches every piece, eight bytes at a time,
for 16 digits that end in a zero. That takes 0.22 s of the loader's CPU for a gigabyte, with no optimizing compiler. Only after a find does `CellWatch` go over that piece, and only a column that it cannot clear has the file read cell by cell.
Two zeros in all count as evidence, which real ids show once in a hundred files that have only one or two of them. Judging in the gateway was not built: it sees a segment at a time, and would refuse some of any column of 16 hexadecimal digits.

## Replacing a table

Comparing in the gateway would need every key of the files kept across streams, and cannot drop a row that
equals the stored one, since an earlier row of the load may have changed that key. So the loader compares, by
hash partitions on disk that are split again when they outgrow their budget. It costs reading the whole table.

## Parquet

The cold store's code writes and reads only its own plain pages. Hardwood reads the other encodings and needs
no Hadoop classes. Only its 1.1 beta has a writer.

It trusts the footer, so `ParquetExtents` checks that first. Searching the bytes for a second `PAR1` would refuse a file that holds those letters, and miss a row group that the footer has lost.
Instead the chunks, indexes and filters must cover the file. Between them may lie zeros, and the copy of a column's description that some writers add.
Of Apache's sound test files this refuses two: one whose chunk sizes are short, on which the library spun, and one whose footer counts 0 rows of 6. Files of PyArrow, DuckDB, Polars and fastparquet pass.
The check uses the library's internal Thrift readers, since Apache's would be one more jar to load at each start.

## The speed of the other formats

A delta of a million rows was timed in each form, with loader and cluster on four cores of a busy machine. The figures are the loader's CPU seconds,
which varied less than the wall time. Plain CSV took 0.45, gzip 1.0, Parquet 7, and a German file (semicolons, decimal commas, `25.01.2027`) 51.

| Change | Gain by itself |
| --- | --- |
| `UsualValues` writes Parquet's usual values straight into COPY's text | 8 to 12 s became 6 to 8. The profile then showed little Java at all |
| Parquet runs under the quick compiler alone | 4.9 to 7.4 s became 3.2. The optimizing compiler had cost more than the whole job, and still lost at three million rows: 9 to 24 s against 6.3 |
| Digits are written without dividing longs, which the quick compiler does by a call | 3.2 became 2.7 |
| ISO times and numbers with one mark pass no regular expression | A file with semicolons and ISO dates, from 30 s to 10 |
| `KnownDays` remembers how a day was read | The German file's survey alone had taken 9 s; the whole load then took 13 |
| A first line with a semicolon turns the optimizing compiler on | 13 s became 7 |

Binary COPY was not tried, since the gateway's text parser is the tuned one. About 0.5 s of what is left for Parquet is loading the library's classes,
which the ahead-of-time cache lacks; `--watch` pays that once. One gzip file is bound by its one inflating thread, as is one row group by its reader.
