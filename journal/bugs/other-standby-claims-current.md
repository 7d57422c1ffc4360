# A second standby claimed to be current after a promotion

**Found by** a model tester of standbys. It answered reads by time with old rows, and showed no lag.

**Cause.** It took its source's stamps for proof that nothing was missing, though the source was fenced, or a standby itself.

**Fix.** The follower asks for its source's role, and vouches for no later time than the source can.

**Test.** `SiteChangesTest.aStandbyVouchesForNoTimeAfterItsPrimaryMadeWayForAnother`.
