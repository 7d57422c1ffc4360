# With listings, `sys.cold_files` ignored time limits and failed beside a rewrite

**Found by** the model tester of cold history, in the change that brought [listings](35-cold-files-fill-the-catalog.md).

**How it showed.** With MinIO paused and `statement_timeout` at 2 s, a count of `sys.cold_files` ended after 30 s. A node whose store hung cost 10 s again and again.
A read that was open while eight listed ranges were joined got 40001. `WHERE damaged` failed on any listing that could not be read.

**Cause.** The view read each listing in turn, waiting 10 s for each engine node, with no deadline and no way to cancel. Nothing keeps a listing for it.

**Fix.** The wait can be cancelled, ends 2 s after `max_wait`, and begins with the node that answered last. The view reads whole ranges, and
if a listing has gone it goes on from the table as it is now. `WHERE damaged` passes over ranges with no mark.

That first read 8,192 files at a time, so a larger table still gave 40001 if a rewrite joined ranges on both sides of the place where the read stood. Going on would have shown some versions twice.
A rewrite joins at most 1 GB, so the view now keeps 2 GB of ranges read ahead of what it has shown, and finishes the joined range from those (`RangeWalk`).

**Tests.** The three in `ListingsTest` whose names begin with `theListOfFiles`, each seen to fail before. `RangeWalkTest`, which failed with nothing read ahead.

**Rerun.** `cold-files-ignores-timeout` and `cold-files-40001` exited 0 before the reading ahead, and were not run again. The larger table was not run on real processes: it takes over 16 GB of cold files.

**Cost.** A read holds the records of up to 65,536 files. Only while rewrites are hundreds of moves behind can they join more than that under one read, which then gets 40001
(`RangeWalkTest.aWalkGoesOnThoughThousandsOfSmallRangesAreJoinedMeanwhile`, expected to fail).

**Later.** `RangeWalk` is gone, and that limit with it. The view reads all of a table's listings before its first row ([periods](../cold-periods.md)).
