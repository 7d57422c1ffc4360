# The list of cold files grew until the catalog could not start

**Found by** the model tester who read the design. With long keys, a member of 256 MB ran out of heap at 10,752 files, and again at each start.

**Cause.** Every node keeps a record of every cold file on its heap, with both its keys, and nothing bounded that.

**Fixed: the crash.** A record keeps at most 64 bytes of each key, so it weighs 300 to 400 bytes. The list may take an eighth of the smallest heap, a sixteenth
on an engine node, and at most 1 GB (`ColdRoom`). Past that, a move that would add to it gets 53200 before it writes anything, and the history stays in the engines.

**Still open: Kestrel's seven years.** At 18,000 files a day that is 46 million files, or 14 GB. The cap is about three million, or five months.
Even one file for each shard of each move would be over five million. So the list has to leave the catalog, for a listing of each range in the store. Reads,
the sweep, the scrub, `sys.cold_files`, backup and restore would all have to page through those. That was not attempted.

**Tests.** `RetentionTest.aFullListOfColdFilesRefusesMovesAndStillTakesRewrites` and `ColdFilesTest.longKeysDoNotSwellAFilesRecordAndAreStillFound`; neither was
run against the old code. `RetentionTest.theCatalogCanListSevenYearsOfKestrelsColdFiles` is expected to fail.

**Rerun.** The find exits 0, with 17,472 files. That is below the cap, which only the test reaches.
