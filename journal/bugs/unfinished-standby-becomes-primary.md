# An interrupted `standby` left a folder that nothing owned

**Found by** a model tester of interrupted backups and standbys. `cluster up` made an empty primary of it, which took clients' writes. Cut off later, it left its snapshot for good.

**Cause.** The file that forbids a bootstrap was written only after the snapshot, and only the run that took a snapshot deleted it.

**Fix.** That file comes before `cluster.yaml`, for `restore` too. Every run that succeeds tidies up, and so does a promotion.

**Test.** `SiteChangesTest.anUnfinishedStandbyNeverBecomesAnEmptyPrimaryAndLeavesNoSnapshot`.
