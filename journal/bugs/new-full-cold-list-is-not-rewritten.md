# A full list of cold files stopped the rewrites that would shrink it

**Found by** a model reviewer, by reading. Once the list was full, a table with `hot_history` never moved history again, though joining its small ranges would have made room.

**Cause.** `Policies` archived first and rewrote second. The refusal of the first, 53200, skipped the second at every try.

**Fix.** After that refusal the rewrite that is due still runs. The table rests only when there is none.

**Test.** `ArchivingTest.aFullListOfColdFilesIsRewrittenSoThatThePolicyCanGoOn`, which failed before. Its first form filled the list with long keys, in vain, since a record keeps only 64 bytes of each.

**Cost.** None.

**Rerun.** It was shown only in the simulation, not on real processes.
