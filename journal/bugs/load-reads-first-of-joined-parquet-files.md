# `load` read only the first of joined Parquet files, and spun on a short column

**Cause.** The library reads what the last footer points at. In joined files of one layout, that is the first file's pages. Where a page ends beyond its column's size, it loops.

**Fix.** Before any row is read, `ParquetExtents` requires that the footer accounts for every byte, and walks the page headers of the loaded columns.

**Test.** `WholeParquetTest`.
