# A planned promotion left no site that took writes

**Found by** a model tester of standbys. With a lagging standby that lasted minutes, and with a stuck one for good.

**Cause.** The fence came first, and nothing could lift it.

**Fix.** The standby must first draw level within 5 s. If it sticks later, the command renews the standby's role, which voids any promotion on its way, and then lifts the fence. No command lifts a fence without the standby's word, since that could leave two primaries.

**Cost.** A planned promotion takes up to a second longer.

**Test.** `SiteChangesTest.aPromotionThatFailsLeavesThePrimaryTakingWrites`.
