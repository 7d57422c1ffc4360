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

**Rerun.** Both finds exit 0, with PostgreSQL. They were not rerun with Valkey, which goes through the same code.

## Snapshots of whole disks

**How it showed.** A snapshot keeps its inodes, and is bit for bit the original with an older disk. To stand in for one, a stopped cluster's files were saved, it ran
`UPDATE invoices SET amount = 0`, and the files were put back in the same folders. Its `postgres` node stopped on an unknown delta. After `UPDATE invoices SET amount = 200`
and a restart it gave a sum of 0, where the row engine gave 200000 at the same delta.

**Cause.** A copy that is opened believes its mark, whoever moved it.

**Fix.** A token in the server, which a node notes on its disk and swaps before it writes anything new (`Lease`). Of two nodes made from one disk, only the first to write can swap it.
The other sees that when it opens, checks or changes a copy, and goes to a new namespace (`LeasedServer`). So it neither serves nor drops the first one's rows, and an old disk still heals unaided.

**Wrong guess.** A token had been rejected, since it would refuse every old disk. The loser can rebuild elsewhere instead. A token for each start is not enough either, since a snapshot of a running machine shares it.

**Tests.** `CopiedClusterTest.theOriginalNeverServesWhatASnapshotWroteFirst` and `aSnapshotOfARunningNodeNeitherServesNorChangesWhatThatWroteSince`, seen to fail first. `aServerThatWasSetBackIsStillTheNodesOwn` and
`ValkeyContractTest.theWriterIsReplacedOnlyByOneWhoKnowsItEvenInAFullServer` came with the fix.

**Rerun.** The case above gives 200000, with PostgreSQL and with Valkey.

**Cost.** For each new delta, or group of small ones, a node syncs its disk and commits once more in its server. An old disk means a rebuild, and leaves a schema to be dropped.

**What is left.** If the snapshot writes first, the original is the one to rebuild, and a table that is only in servers is unreadable there. Nothing can tell the two apart before one writes:
the machine's id is in the snapshot too, and device numbers change between boots. So the README states it as a limit, and `CopiedClusterTest.theOriginalNeverServesWhatASnapshotWroteFirst` holds it to that.

## Snapshots, and a server that is set back or loses its token

**Found by** the model that wrote the fix above, by reading.

**How it showed.** A snapshot wrote delta N. With the table or key `writer` dropped, the original then served those rows as its own delta N. So it did if it had written more often
than the snapshot, and the server was restored from a backup before the snapshot wrote.

**Cause.** No token, and any token with a lower count, passed for the node's own. Reads did not look at the token. A node that caught up a set-back server wrote under the old token, which both disks knew.

**Fix.** A token's random part names one run of the node, and the disk keeps the last count of each run, so it knows exactly which tokens it has made. Copies without a token are left,
like another's. Each read and apply is followed by a look at the token, and an apply renews one that is not the latest.

**Not taken.** Leaving any server that was set back: a failover would then cost a rebuild, and a table that is only in servers. A token in each copy's mark would be read in the same step as
the rows, but changes both servers' released layouts. As it is, the look is the next request. To slip between the two takes a second restore within one read, or a restore just before an apply
and the other node's taking over just after it.

**Tests.** In `CopiedClusterTest`, all seen to fail first: `aServerThatLostItsTokenIsNotTakenForTheNodesOwn`, `theOriginalNeverServesWhatASnapshotWroteInAServerThatWasSetBack`,
`norDoesACopyThatWasOpenAllTheWhile` and `aSnapshotNeverServesWhatTheOriginalWroteAgainInAServerThatWasSetBack`.

**Rerun.** On real processes, with PostgreSQL and with Valkey, the original gives the row engine's sum in both cases.

**Cost.** Each lookup and each page of a scan takes one more request to Valkey, or two to PostgreSQL, and each apply twice that. A lost token means a rebuild.
