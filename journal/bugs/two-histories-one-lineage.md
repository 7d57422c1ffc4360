# Two histories had one lineage, and engines disagreed after a recovery

`OldCatalogFolderTest` found it, by failing once. After its recovery the copies disagreed at delta 3, and were stuck on a write whose stage was gone.

The test starts a cluster twice from the same disks, and recovers from the first run's log beside the second run's engines. Both runs use the same term and indexes, so only the stamp of the term's first entry tells them apart.
If that entry is the leader's reading of the clocks, it has no time, and its stamp is the last one and a microsecond. The lineages are then equal, and no engine takes its own delta 3 out.
This cause is inferred from the nodes' logs, and the unit test shows that it can happen. The failing run itself was not repeated.

From version 4 on, a term whose first entry has no time is marked by when the clocks' scale began, which is new whenever all members have been down together. It costs no space.

Test: `LineageTest.twoStartsFromTheSameDisksPartThoughBothBeginWithAnEntryThatHasNoTime`.
