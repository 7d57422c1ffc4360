# A recovery under the earlier release made a node disown its signed copies

**Found by** a model reviewer, by reading. A node signed its copies in a real server, and went back to 878c1505. The catalog was recovered there, and the node got the new release again.
It then took those copies for a snapshot's and rebuilt them. A table that is only in servers had nothing to rebuild from.

**Cause.** A recovery makes a node forget its earlier runs' tokens. The new release notes how far it has forgotten, and the earlier one does not.

**Fix.** Each run leaves an empty file with its number, which the earlier release does not touch. Any signature of a run that has this file and no token is the node's own.
Signing only from version 5 would also do, but would leave a cluster at version 4 with less protection than it had.

**Test.** `CopiedClusterTest.aCopyIsStillOwnAfterARecoveryUnderTheEarlierRelease`.

**Cost.** One empty file and one sync for each start.
