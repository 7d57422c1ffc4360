# `load` turned `UTC+2` round, and rounded nanoseconds in text

**Found by** the model tester of clients and connectors.

**How it showed.** `2027-01-25 10:30 UTC+2` was stored as 12:30 UTC. `23:59:59.9999999` rolled into the next day, and keys within a
microsecond merged, though the same values in Parquet were refused (A7).

**Cause.** Both went to COPY as written. It follows PostgreSQL, which counts an offset after a word westward, and rounds.

**Fix.** The loader drops `UTC` or `GMT` before a signed offset, and refuses any other word with a number. It also refuses `IST`, which
PostgreSQL takes for Israel's time and most writers for India's. Digits past the microsecond must be zeros. SQL is unchanged.

**Test.** Rows of `CellReadingsTest`, seen to fail first.

**Cost.** Files with seven digits of fraction, as .NET writes them, must be cut to six first.
