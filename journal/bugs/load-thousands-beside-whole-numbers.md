# `load` stored `1.250` as 1.25

**Cause.** Between commas or tabs, a point was the decimal mark unless some value had a decimal comma. A first fix looked at five rows for `1.250` beside `950`, and so missed the sixth row, and a column with no whole number.

**Fix.** Such a number is refused in any row, and in Parquet's strings, unless the column's type, another of its values or an option settles it. [How a plain file is watched](../reading-files.md#a-cell-with-two-readings-in-any-row).

**Test.** `AnyRowTest`, `WholeParquetTest.aStringThatMayBeInThousandsNeedsEvidenceToo`.
