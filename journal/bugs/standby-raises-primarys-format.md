# An upgraded standby's snapshot raised its primary's format

**Found by** a model tester of the operator's tools. The primary could no longer go back to its earlier release.

**Cause.** The snapshot was asked for in the format of the command's process, which was the standby's.

**Fix.** It goes over the connection that is marked as another cluster's. The new standby gets its former version back.

**Test.** `SiteCommandsTest.aStandbyOfAHigherVersionSendsItsPrimaryNothingInItsOwnFormat`. Only requests are in the oldest format: replies lose nothing.
