# `load` changed arrays of dates, times, durations and JSON

**Found by** a model tester of loads. A DATE[] ignored `--date-order`, `10:30 - 11:30` became 10:30, 90 minutes became 1,500 hours, and JSON lost its outer blanks.

**Cause.** The loader's rules for a cell covered numbers, dates and timestamps. Every other type was stripped and left to `COPY`.

**Fix.** Elements of arrays follow the rules of their type, also under `COPY`'s `STRICT`. A TIME must be a clock time alone, a bare count goes only into numbers or text, and JSON is read as text is.

**Test.** `BothPathsTest`, `ParquetTest.aDurationIsNotTakenForANumberOfSomeUnit` and `jsonKeepsItsOuterBlanks`.
