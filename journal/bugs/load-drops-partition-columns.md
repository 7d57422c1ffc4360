# `load` stored NULL for a column that only `name=value` folders hold

**Cause.** Only a file's bytes were read, and a file may leave columns out.

**Fix.** `FolderColumns` adds the folders' values to each row, and refuses a file whose own column contradicts them. They count toward a label's fingerprint, since two partitions may hold the same bytes.

A link such as `latest -> day=2027-01-05` still gave NULL, so the folders above a link's target count too. And an appending job leaves the earlier `_SUCCESS`, so that excuses `_temporary` only if no file is newer.

**Test.** `FolderTest`.
