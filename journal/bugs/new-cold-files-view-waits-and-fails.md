# With listings, `sys.cold_files` ignored time limits and failed beside a rewrite

**Found by** the model tester of cold history, in the change that brought [listings](35-cold-files-fill-the-catalog.md).

**How it showed.** With MinIO paused and `statement_timeout` at 2 s, a count of `sys.cold_files` ended after 30 s. A node whose store hung cost 10 s again and again.
A read that was open while eight listed ranges were joined got 40001. `WHERE damaged` failed on any listing that could not be read.

**Cause.** The view read each listing in turn, waiting 10 s for each engine node, with no deadline and no way to cancel. Nothing keeps a listing for it.

**Fix.** The wait can be cancelled, ends 2 s after `max_wait`, and begins with the node that answered last. The view reads whole ranges, about 8,192 files at a time, and
if a listing has gone it goes on from the table as it is now. `WHERE damaged` passes over ranges with no mark.

**Tests.** The three in `ListingsTest` whose names begin with `theListOfFiles`, each seen to fail before.

**Rerun.** `cold-files-ignores-timeout` and `cold-files-40001` exit 0.

**Cost.** A larger table can still give 40001, if a rewrite joins ranges on both sides of the place where the read stands. Going on would show some versions twice.
