# A spare put every voter into one zone

**Found by** the model tester of spares, on real processes.

**How it showed.** Two voters and the spare were in one zone, and the third voter in another. That one was paused for 12 s. The spare took its vote for good, and commits were then acknowledged with the log in one zone.

**Cause.** A spare was declined only if it gave its zone a majority that the zone did not have already. Also, while both are marked as spares, neither counted as a member in a second zone.

**Fix.** A spare never adds a vote to a zone or machine that then has a majority. A marked member counts for as long as it votes.

**Tests.** `SparesTest.aSpareNeverGivesItsZoneOrMachineAMajority` and `aCommitWaitsForASecondZoneWhileItsMemberThereChangesPlaces`.
