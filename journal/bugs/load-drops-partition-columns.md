# `load` stored NULL for a column that only `name=value` folders hold

**Cause.** Only a file's bytes were read, and a file may leave columns out.

**Fix.** `FolderColumns` adds the folders' values to each row, and refuses a file whose own column contradicts them. They count toward a label's fingerprint, since two partitions may hold the same bytes.

**Test.** `FolderTest`.
