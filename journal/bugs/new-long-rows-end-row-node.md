# Scans of long rows ended a small row node

**Found by** a model that tried the lead of long rows that no budget counts.

**How it showed.** 24 deltas of eight 7 MB rows in four shards, each replacing half of the last one's. Three `changes()` at once ran a row node of 400 MB out of heap.

**Cause.** The row engine's cursor holds little, so each scan took one turn of 8 MB. But each row is copied several times between the engine and its page.

**Fix.** In any engine, a query whose batch is over 5 MB needs turns for six of it. If that is its first batch it waits for them, and otherwise takes what is spare.

**First try.** The same for a rebuild's scans, which copy less. Those that nobody read then took the turns one after another, for 2 s each, and `LongRowScansTest` failed.

**Test.** `RunningScanTest.aScanWaitsForRoomForALongRowThatItsEngineDoesNotCount`, seen to fail without the fix, in its first form.

**Rerun.** All three are answered by the row, column and analytic engines. With one shard of such rows, lists of keys, 40 point reads at once, `CHECK TABLE`, a catch-up and a rebuild ended no node
of any engine. Not tried: a late witness, and a rewind after `cluster recover`.

**Cost.** A node of 400 MB runs two such scans at a time.
