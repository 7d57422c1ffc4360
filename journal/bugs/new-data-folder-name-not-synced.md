# A new data folder's name was never synced

**Found by** the model tester who read the design, with strace. No power was cut, so no loss was seen.

**Cause.** The lock created the folder, so the code that creates folders durably found it there and did nothing. On a file system that does
not order the two, a power loss soon after the first start could take every node's folder, with acknowledged writes in it.

**Fix.** The one function that creates folders syncs each parent. A node also syncs the whole path to its data folder at every start,
since an operator, or a run that was killed, may have made it.

**Test.** `DataFolderTest.theNamesThatLeadToADataFolderAreSyncedWhoeverMadeThem` counts the syncs, and failed before.

**Cost.** A few syncs at each start.
