# `changes()` ended the analytic node

**Found by** the model tester of the core.

**How it showed.** A table of 980,000 rows took twelve COPYs of a seventh of them. One `SELECT count(*) FROM changes(t, 2, last)` then ran an
analytic node of 600 MB out of heap. With 3.5 million rows and six readers, so it did at the default size.

**Cause.** An ordered scan of changes opened one sweep for each part, and each sweep had a chunk of every later part open: n(n+1)/2 chunks
for n parts. Besides, no engine said what its cursors hold. A scan counted as 8 MB at work and 1 MB at rest, whereas an ordered scan of the column or
analytic engine holds a chunk of each of up to 56 runs. The row and memory engines share a megabyte among their runs and read long rows late, and
the real engines' paging was not read. Those are unchanged.

**Fix.** One `Sweep` serves all the parts, and merges the wanted rows of each window of keys. The column and analytic engines report what each open
run holds, through `Copy.scan(Scan, LongConsumer)`. `ScanMemory` sets twice that against spare turns. If there are too few
for its first batch, the scan lets go of everything and waits in line for more. Only one that has begun, or has all the turns, draws on the budget.
One that can never fit gets 53200.

The first try counted the runs once, and let any scan draw on the budget. Three `changes()` over 24 deltas of 7 MB rows still ended an analytic node of
400 MB, since the merges copy each row on its way out. They are now all answered.

An estimate made before the scan was considered and dropped: a run's index does not say how large its chunks are when unpacked.

**Test.** `ManyPartsTest.changesOpenEachPartOnceAsHistoryDoes`, seen to fail first. Its other test and `RunningScanTest` use the new methods, and so
were not run on the old code; `aScanOfLongRowsWaitsForRoomForTheirCopies` was seen to fail on the first try. `changes-ends-analytic-node` exits 0, and every query is answered.

**Cost.** A chunk with one wanted row is now unpacked whole. Fewer scans of many runs work or stay open at once on a small node. Neither was measured.
