# `load` refused valid zstd files (50)

**Found by** the model tester of the connectors' open leads.

**How it showed.** Files from `zstd --long` and `--ultra` were refused for their window, and those from `pzstd` were taken for text.

**Cause.** The Java decoder limits the window, and a file's kind was told by the magic number of a frame with content.

**Fix.** The native decoder, which came with the fix of A6, had cured all three. Left were the other fifteen magic numbers of a
skippable frame, and a window over 128 MB being called damage. That is the limit of `zstd -d` too; the message now says how to pipe such a file.

**Test.** `CsvTest.zstdFilesMayHaveLongWindowsAndFramesWithoutContent`, seen to fail first. `load-refuses-zstd-forms` exits 0.

**Cost.** None.
