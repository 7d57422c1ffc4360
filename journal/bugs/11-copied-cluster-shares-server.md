# A copy of a cluster changed the original's data in PostgreSQL or Valkey

**Found by** the model tester of the open leads. After `cp -a`, a PURGE in the copy dropped the original's tables, and a write in the
copy was later served by the original as its own delta of that number.

**Cause.** The namespace followed from the cluster's id and the node's name, and the claims were files. A copy has all three.

**Fix.** `Home` records the inodes of the node's data folder and of its secrets folder. One may change, as when a disk is replaced or set
back. If both have, the node gets a `ForeignServer`, which refuses everything and names the way out. The namespace of an empty folder
depends on the secrets folder, so emptying the refused node does not reach the original's data either.

**Not taken.** The data folder's inode alone: an old disk must heal unaided. A new namespace for the copy, rebuilt from peers: a table
that is only in PostgreSQL has no peer, and a cluster that was merely moved would seem to have lost it.

**Test.** `CopiedClusterTest`. It uses the new entry point, so it did not run against the old code; `leads/copied-cluster-shares-server` did, and failed.

**Cost.** Moving a cluster to another file system needs one file deleted for each such node. A node whose data and secrets are both
new leaves its old schema behind.

**What is left.** A block-level snapshot keeps its inodes, and is bit for bit the original with an older disk, which must heal unaided. A token in the server for
each start would only give the server to whichever started first, and would refuse every old disk. The machine's id is in the snapshot too, and device numbers
change between boots. `CopiedClusterTest.aSnapshotOfWholeDisksLeavesTheOriginalsRowsAlone` is expected to fail.

**Rerun.** Both finds exit 0, with PostgreSQL. They were not rerun with Valkey, which goes through the same code.
