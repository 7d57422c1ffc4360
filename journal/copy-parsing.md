# Parsing COPY

## The problem

One benchmark delta is 1 GB of CSV, and a client may send it all on one connection. No single core
parses that within the job's two seconds, so a stream has to be cut up and parsed in parallel. The
aim was 600 MB/s a core, from bytes to typed vectors.

## What was chosen

- A splitter that only finds the ends of rows and counts lines, then a parser for each segment.
- Our own parser. A CSV library would give a `String` for each field, and PostgreSQL's rules (quotes
  in the middle of a field, bare against quoted empty fields, `\.`) are its own. Doubles go to the
  FastDoubleParser library.
- The parser finds about 2,000 fields from a bit mask of the bytes that matter, then converts them
  a column at a time. A bad value shortens the rows that later columns convert, so the error reported is
  still that of the first bad row.
- Each type has a fast path for its plain spelling, which allocates nothing, and falls back to general
  code. Still allocating for each value: decimals that need rounding, binary decimals, dates in other
  spellings, and a TIMESTAMPTZ without an offset in a zone that has daylight saving.

## Measurements

130 MB of a benchmark delta (12 columns, 104 bytes a row), one thread, by its CPU time, best of 14
passes. The 32-core machine was busy with other work, and one build ranged from 240 to 455 MB/s over
ten minutes, so each change was run side by side with the build before it. Use the figures to rank.

| Change | Split, MB/s | Parse, MB/s | Kept |
| --- | --: | --: | --- |
| A word at a time, following quotes by prefix XOR | 1,170 to 1,250 | 415 to 455 | |
| The splitter first tries 4 KiB blocks in a loop with no branch | 2,900 to 3,500 | the same | Yes |
| Direct calls to the three commonest formats | | 438 against 428 | No |
| A loop of its own for runs of plain values in each of those formats | | 447 against 437; 433 against 414 | No |

The guess behind the last two was wrong. A profile put a quarter of the time in the interface call
for each field and the loop around it, yet removing the call gained under 5%, which did not pay for
the repeated loops. The rest is flat: finding fields 25%, text 17%, decimals 8%, dates and timestamps
10%, integers 7%. **The aim of 600 MB/s was not reached.** At 435 MB/s a delta costs 2.4 core-seconds.
[A second round](parsing-and-sharding.md) took a fifth to a third off that.

## Agreement with PostgreSQL

Besides the recorded cases in the tests, 24,526 inputs were compared once with PostgreSQL 15: damaged
copies of those cases, random doubles and every power of two. No number, UUID or byte string that
both accepted came out differently. The run found spellings of dates and intervals that we accepted
and PostgreSQL does not (`1900-02-2-9`, `2 days7`), and the patterns were tightened. We still refuse
oddities that it accepts (`1e -3`, `12:034:56`). One interval differs: in `P1.2M` PostgreSQL's
floating point gives 5 days and 24 hours where we give 6 days.

Java's shortest digits for a double are not always PostgreSQL's: it prints `1e23`, which lies exactly
between two doubles, as `1.0E23`, where PostgreSQL prints `9.999999999999999e+22`. Large and
subnormal values therefore take a slower, exact path.

The test that damages a stream and cuts it at random places found that binary COPY reported a
framing error ahead of a bad value in an earlier row, but only when both fell in one segment.
