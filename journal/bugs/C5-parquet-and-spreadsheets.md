# Parquet files that were refused (C5), and formulas in an export (C7)

**Rerun** on real processes, with files from pyarrow. A skipped column of 1.8 GB loads in a heap of 200 MB; LZ4 loads; the decimal `3.00` goes
into an integer; Snappy and zstd work with a `noexec` temporary folder; and `export --spreadsheet` guards formulas. All that was right already.

**Left.** The string `3.00` was still refused for an integer, since strings were tidied only under `--decimal`. A fraction of zeros is now
dropped as in CSV, and `3.000` asks for `--decimal`.

**Test.** `ParquetTest.numbersAreReadAsInACsvFile`. The refusal was seen on real processes, before the test had these lines.

**Cost.** None.
