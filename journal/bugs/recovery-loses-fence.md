# The recovery of a fenced primary let it take writes again

**Found by** a review of the stated limits.

**Cause.** The fence was only in the log, and the member that was left had missed it.

**Fix.** From version 4, engine nodes note the cluster's role on their disks. A recovery takes the latest role that any node has heard of.

**Test.** `WitnessesTest.aRecoveryKeepsAFenceThatOnlyAnEngineNodesDiskHasHeardOf`.
