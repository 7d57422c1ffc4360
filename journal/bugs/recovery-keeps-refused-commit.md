# A recovery kept a refused commit whose rows were deleted

**Found by** a model tester of the record. The only member outside the main zone died while it synced a commit. A verdict refused the commit, and its stages were deleted.
A later recovery from that member kept it, and the table could never be read again.

**Cause.** [A verdict](../verdicts-on-the-second-zone.md) makes two logs of one term give different deltas, but stages and recoveries took only a new term for a parting. The same tester showed that a node then confirmed the kept commit by another write's number, and engines differed at that delta.

**Fix.** A refused commit begins a stretch of the lineage, as an election does. Its stages then wait for every voter, and a recovery cuts the log there if any node shows the stretch.
A later commit counts as in the second zone only once the verdict that refused an earlier one is there too, so that cut loses nothing acknowledged.

**Test.** `SecondZoneTest.aRecoveryLeavesOutACommitThatANodeShowsToHaveMissedTheSecondZone` and `aCommitHasReachedTheSecondZoneOnlyWithTheVerdictsThatRefusedEarlierOnes`.

**Cost.** About 25 bytes of state for each such refusal.
