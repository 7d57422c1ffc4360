# A snapshot of whole disks took over a running original's rows in a real server

**Found by** models reading [earlier fixes](new-server-restored-before-token-check.md).

**Cause.** A node renewed its token only before it wrote, so the snapshot of an idle one had the present token for good. And if the server was set back between the snapshot's look at the token and its write, the original took that delta for its own.

**Fix, in part.** A node renews its token at its start and every 10 s. While it runs, it also remembers how far it has written each copy, and rebuilds one that is further.

**Left.** If the original has not run since the snapshot, that is just like a disk that was moved to another machine, which must keep its rows. A node that starts after the write beside the shared token needed [a further fix](starting-node-takes-snapshots-delta.md).

**Cost.** A small write to the server and the disk every 10 s. A node whose disk is set back now takes a new schema or prefix even if nothing was written meanwhile.

**Tests.** `CopiedClusterTest.aSnapshotLeavesTheRowsOfAnOriginalThatHasRunIdleSince` and `aRunningNodeNeverTakesOnWhatASnapshotWroteAsTheServerWasSetBack`.

## Why the rest cannot be fixed

Take two histories. In the first, a node stops, its machine is destroyed, its disks are attached to a new machine, and the node starts there. In the second, the node stops, its disks are copied
bit for bit, and the node starts on the copy, while the original stays off for now. The rest of the cluster is moved or copied with it.

The starting node can read its disks, its server and its peers. The disks are equal by construction. The server and the peers are equal too, since the original has sent nothing since it
stopped. Its new machine may be the same in both. So it does the same in both, and in the first it must take its rows, or no machine could ever be replaced or restored. Only the operator knows that
an original still exists, and says so by changing the URL.

Waiting for the original to renew a token does not help, as it is off. Asking for a confirmation on any new hardware would stop every routine replacement, and a snapshot can start on the same hardware.

What can be promised is that the two never mix: the one that starts second serves none of the other's rows, and rebuilds from its other engines
(`CopiedClusterTest.anOriginalThatASnapshotHasReplacedServesNoneOfItsRows`, which replaces the test that was expected to fail).
