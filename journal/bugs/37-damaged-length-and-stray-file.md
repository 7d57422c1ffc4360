# A damaged length, or a stray file, ended a node at its start

**Found by** the model testers who read the design and followed the core's leads. One bad byte in a block's length gave
`OutOfMemoryError` at every start, and `.DS_Store` in `host/redo` a `NumberFormatException`.

**Cause.** `BlockReader.forEachIntact` allocated a length before any checksum had vouched for it. `RedoLog` parsed every name in its folder.

**Fix.** A block of over 2 MiB is checksummed in pieces first. Every other length that is read from our files lies inside a block, an index or
a catalog entry that has passed its checksum. The redo log, and the claims of a `postgres` or `valkey` node, leave unknown names alone.

**Tests.** `BlockFileTest.aDamagedLengthIsFoundOutBeforeItsBytesAreAllocated` and `RedoLogTest.aStrayFileIsLeftAlone`. Both failed before.

**Cost.** Large blocks are read twice when a log is recovered or a file is checked.

**Rerun.** `damaged-length-ends-node` and `stray-file-in-redo` exit 0. `damaged-length-in-data-file` found no file large enough, since rows now pack smaller; a copy with values of 14,000 bytes in place of 10,000, and the same check, exits 0. It exits 1 at c05cd8d.
