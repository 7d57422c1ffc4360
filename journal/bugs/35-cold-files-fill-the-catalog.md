# The list of cold files grew until the catalog could not start

**Found by** the model tester who read the design. With long keys, a member of 256 MB ran out of heap at 10,752 files, and again at each start.

**Cause.** Every node kept a record of every cold file on its heap, with both its keys, and nothing bounded that.

**How many.** The brief's 10 million rows every two minutes are 7.2 billion versions a day. At the measured 27 bytes each that is 196 GB, or 16,000 to 21,000
files. The brief names no period: seven years is the example in the SQL interface, and the default is for ever. Seven years are 46 million files.

**First fix: a cap.** A record keeps at most 64 bytes of each key, and the list may take only a share of the smallest heap (`ColdRoom`). That ended the crash,
but refused archiving after about three million files, or five months.

**Second fix: listings.** Once the records weigh 1 MB, the engine node that tends the store writes those of the heaviest ranges to listings of 512 files (`Lister`).
Another machine reads each back, and then one entry swaps the range's records for those of its listings. Seven years are 0.4 to 1.8 million
such records of 270 bytes, which is within the cap. Moves are recorded as before, so a catalog of format 1 shrinks by the same path.

The sweep and the scrub held every name in the store. They now count and sum names by table and epoch, and spell out only the groups that differ
(`StoreSurvey`). The sums decide only where to look; a deletion still needs every listing of the file's group to have been read.

**Weighed and not done.** Having each move write its listing would leave format 1 catalogs full, and make every small cluster depend on listings. Ending the epoch
with a listing would restart the table's running move. But a listing then outlasted its truncated files by 30 minutes, with keys in it. So a truncation that drops
one of the current epoch ends that epoch, which can restart a move only once for each listed range.

**A review found a new way to lose history.** One lost listing made up to 512 whole files unreadable, for good if the store had no backup of it. The scrub now makes it
again from those files (`LostListing`), and stores the result only if it has the catalog's digest. A second copy of each listing would not have helped someone who
had copied only `*.parquet`. The model tester of cold history then paused a node during a move, so that it left a twin of a file, and lost the listing before the next sweep: it was never
made again. Among twins, the sum of the names now decides (`ColdFilesTest.aListingIsWorkedOutThoughAPieceWasWrittenTwice`). That left strays that are no twins, and over 30 twins, as when a move is run again after its gateway died.
So a file's name now says which move and which attempt at its piece wrote it, and each move's last attempts are tried on their own. Searching by keys and row counts was weighed: it cannot choose among hundreds of twins.
`aListingIsWorkedOutThoughAFailedMoveLeftOtherFilesAmongItsOwn` was expected to fail, and now names its files as a move does. It and the two tests after it failed with the names ignored.
A name has 44 random bits, where it had 64. A listing still cannot be made again if one of its files is damaged too, since those bytes are nowhere. The find exited 0 before names told moves apart, and was not run again.

**Tests.** `ListingsTest`: reads, the sweep, the scrub, a damaged or missing listing, a node with a store of its own, and the fault simulation with everything listed.
`BackupTest.historyThatIsInListingsIsRestoredWhole`, and three in `RetentionTest`. `theCatalogCanListSevenYearsOfKestrelsColdFiles` now weighs
ranges and not files; it is arithmetic on a real record, and no run has had millions of files.
With listing turned off, the test of a full catalog failed with 53200. The tests of a bad listing and of a store of its own each failed with its guard removed, and so did
those of making a listing again and of deleting a truncated one. The others were not seen to fail.

**Rerun.** Before the review, the find exited 0, with 17,472 files and 232 listings, and so did the other finds on cold history, backup, restore and `recover`. After it, real
processes kept 3,136 files and 10 listings in MinIO. Answers stayed the same through a `cluster recover` that lost the entries which made the listings, and through a backup
and restore. With every listing deleted, reads got XX001 for two minutes and were then right. Truncation and `PURGE` left no file.

**Cost.** A lost listing makes up to 512 files unreadable for two minutes, plus the time to read them. A damaged one waits for its turn in the scrub first. `sys.cold_files` needs the store. A first cold read of a range takes one more request.

**Still grows with the files.** The time to list the store, which the sweep does after each move, and the heap of the `backup` command, which holds every name.
