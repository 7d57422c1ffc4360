# The catalog's state grew with each election

**Found by** a model that read the design. Every node's state kept about 25 bytes for each term, for good.

**Cause.** The list of terms shows where a node's disk parts from a recovered log, and a disk may be of any age.

**Fix.** From version 4, once 8,192 terms have passed since the last recovery, the older half is forgotten, unless a voter is down. The terms just before each recovery stay, since that is where disks part.
A node hears only of committed entries, so one whose disk ends among forgotten terms is merely behind. Any other comparison that falls among them is refused.
Taking every such disk for empty was the other way, but could have thrown away a shard's last copy.

**Test.** `LineageTest.theStateDoesNotGrowWithEveryElection`, and `forgettingChangesNoComparisonThatIsNotRefused` on random histories with recoveries.

**Cost.** `cluster recover` may refuse a snapshot of a member's disk that is over 4,096 elections old. An engine node that was away for as many no longer notices if most members went back to old disks meanwhile.
