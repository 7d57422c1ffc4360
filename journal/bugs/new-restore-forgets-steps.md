# A restored cluster believes stamps that the original holds in doubt (open)

**Found by** the model tester of the fixes to the core.

**How it showed.** Two members' clocks stepped 15 s ahead, a row committed, and they were put right. A read at a time just after the acknowledgement got 55000. After `backup` and `restore` it gave no row. Reads by delta are right.

**Cause.** The doubts are only in each member's `clock-steps`, and a backup has the stamps without them.

**Not tried,** for lack of time. A backup would ask a member for its doubts and keep them in its manifest, and `restore` would hand them to the new members. That changes format 2.

**Test.** `ClusterClockTest.aStepThatWasTakenBackStaysInDoubtOnTheNewDisksOfARestore` is expected to fail. Empty disks stand in for the restore, so a fix needs a test with a real backup in its place.
