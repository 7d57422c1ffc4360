# A bare mount point passed for the cold store at the first ARCHIVE

**Found by** the model tester of the operator's tools. One of four machines lacked the mount. Every ARCHIVE failed with XX001, and that node's scrub later marked 64 good files as damaged.

**Cause.** While the catalog listed no cold file, any empty folder got an owner's mark, and a mark was taken as proof of the store.

**Fix.** An empty store and an empty mount point look alike from one machine. So a node first writes a probe and asks other machines whether they see it (`StoreProbe`).

The first version also probed from the background each second, and the find then counted a file on the mount point.

**Test.** `ArchivingTest.aBareMountPointNeverPassesForTheStoreNotEvenAtTheFirstMove`, which failed before.

**Cost.** A few more requests before a store's first mark. If no other machine can look at all, the node still marks what it sees.

**Rerun.** The find exits 0 on real processes.
