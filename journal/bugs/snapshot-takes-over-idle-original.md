# A snapshot of whole disks took over a running original's rows in a real server

**Found by** models reading [earlier fixes](new-server-restored-before-token-check.md).

**Cause.** A node renewed its token only before it wrote, so the snapshot of an idle one had the present token for good. And if the server was set back between the snapshot's look at the token and its write, the original took that delta for its own.

**Fix, in part.** A node renews its token at its start and every 10 s. While it runs, it also remembers how far it has written each copy, and rebuilds one that is further.

**Left.** If the original has not run since the snapshot, that is just like a disk that was moved to another machine, which must keep its rows. A node that starts after the write beside the shared token needed [a further fix](starting-node-takes-snapshots-delta.md).

**Cost.** A small write to the server and the disk every 10 s. A node whose disk is set back now takes a new schema or prefix even if nothing was written meanwhile.

**Tests.** `CopiedClusterTest.aSnapshotLeavesTheRowsOfAnOriginalThatHasRunIdleSince` and `aRunningNodeNeverTakesOnWhatASnapshotWroteAsTheServerWasSetBack`. The first has a sibling that is expected to fail.
