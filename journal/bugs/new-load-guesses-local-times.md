# `load` guessed at local times

**Found by** the model tester of the operator's tools, as leads. The last case turned up while they were tried.

**How it showed.** Under `--time-zone Europe/Oslo`, `2027-01-25T10:30:00Z` went into a TIMESTAMP as 10:30, where the same instant in Parquet gives 11:30.
`10:30 CST` was always Chicago's time, though China and Cuba write it too. `2027-10-31 02:30`, which Oslo's clocks show twice, took the later reading, and
`2027-03-28 02:30`, which they skip, became 03:30.

**Cause.** All went to COPY, which follows PostgreSQL. The loader took `Z` for no zone at all.

**Fix.** All are refused, in CSV and Parquet, unless `--time-zone` settles the name or `--as-written` is given (`LocalTimes`). `STRICT` refuses them too, so
that a plain file is read cell by cell.

**Failed attempt.** `STRICT` first threw from the batch parser, so the error had no line and the loader did not start over. Only a real gateway showed that.
The first fix also missed a zone that the value names, as in `2027-10-31 02:30 Europe/Oslo`, which the next model tester of clients found.

**Tests.** `CellReadingsTest.aTimeThatItsZoneLeavesInDoubtIsRefused` and `ParquetTest.aClockTimeThatCameTwiceIsNoInstant`, seen to fail first.
`LoadingTest.aPlainFilesDoubtfulTimeIsRefusedWithItsLine` was added after the failed attempt, and not run against it.

**Rerun.** Each is refused by a real cluster, with its line. **Cost.** Such files need an offset or an option. Outside UTC, a TIMESTAMPTZ costs one more look-up.
