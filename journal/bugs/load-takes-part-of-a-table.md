# `load` took the files of a Delta table, or of an unfinished job, if they were named one by one

**Cause.** Only a folder that was named was looked into. `table/*.parquet` loaded deleted rows, and one partition loaded while `_temporary` lay above it.

**Fix.** Each file's own place is judged, however it was named: any folder above it for a table's log, and those up to its job's for `_temporary`.

**Test.** `FolderTest.soAreAFileAndItsFolderForWhatLiesAboveThem`.
