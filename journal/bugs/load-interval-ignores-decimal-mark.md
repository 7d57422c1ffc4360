# `load` ignored the decimal mark in an interval

**Found by** a model tester of clients.

**How it showed.** Under `--decimal comma`, `1.500 hours` became an hour and a half.

**Cause.** Intervals went to `COPY` unread.

**Fix.** Each amount is read as a cell's number, also in arrays, and in Parquet's strings under `--decimal`.

**Test.** `CellReadingsTest`.

**Cost.** Beside semicolons, `1.500 hours` may need `--decimal`. An amount with another mark than the rest of the load is refused.
