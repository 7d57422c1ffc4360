# The list of cold files grew until the catalog could not start

**Found by** the model tester who read the design. With long keys, a member of 256 MB ran out of heap at 10,752 files, and again at each start.

**Cause.** Every node keeps a record of every cold file on its heap, with both its keys, and nothing bounded that.

**Fixed: the crash.** A record keeps at most 64 bytes of each key, so it weighs 300 to 400 bytes. The list may take an eighth of the smallest heap, a sixteenth
on an engine node, and at most 1 GB (`ColdRoom`). Past that, a move that would add to it gets 53200 before it writes anything, and the history stays in the engines.

**Still open: Kestrel's seven years.** At 18,000 files a day that is 46 million files, or 14 GB. The cap is about three million, or five months.
Even one file for each shard of each move would be over five million. So the list has to leave the catalog, for a listing of each range in the store. Reads,
the sweep, the scrub, `sys.cold_files`, backup and restore would all have to page through those.

The brief's 10 million rows every two minutes, at the measured 27 bytes each, are 16,000 to 21,000 files a day. The brief names no period: seven years is
the example in the SQL interface, and the default is for ever.

**An attempt, not in the code.** Once the records weigh 1 MB, the engine node that tends the store writes those of the heaviest ranges to listings of 512 files.
Another machine reads each back, and one entry swaps the range's records for those of its listings. Seven years are then 0.4 to 1.8 million records of
270 bytes, within the cap. It passed the simulation, the tests of cold history, backup, recovery and formats, and the finds; this bug's own ended with 232 listings.
But those checks finished too late for a tester to attack it, and it changes which files may be deleted. What it showed:

- Listing after the move, and not in it, also shrinks a catalog of format 1, and leaves small clusters as they are.
- The sweep and the scrub hold every name in the store too. Counting and summing names by table and epoch finds the few groups that need spelling out.
- A listing must not end the epoch, or it restarts the table's running move. So it can outlast its truncated files by 30 minutes.
- A restore has to name each range after an epoch of its own, or the whole table is one such group.
- The time to list the store, and the heap of the `backup` command, still grow with the files.

**Tests.** `RetentionTest.aFullListOfColdFilesRefusesMovesAndStillTakesRewrites` and `ColdFilesTest.longKeysDoNotSwellAFilesRecordAndAreStillFound`; neither was
run against the old code. `RetentionTest.theCatalogCanListSevenYearsOfKestrelsColdFiles` is expected to fail.

**Rerun.** The find exits 0, with 17,472 files. That is below the cap, which only the test reaches.
