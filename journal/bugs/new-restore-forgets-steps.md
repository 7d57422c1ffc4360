# A restored cluster believed stamps that the original held in doubt

**Found by** the model tester of the fixes to the core.

**How it showed.** Two members' clocks stepped 15 s ahead, a row committed, and they were put right. A read at a time just after the acknowledgement got 55000. After `backup` and `restore` it gave no row. Reads by delta were right.

**Cause.** The doubts were only in each member's `clock-steps`, and a backup had the stamps without them.

**Fix.** [The doubts are part of the catalog's state](../doubts-in-the-log.md). A backup of format 2 still has none.

**Test.** `ClockDoubtsTest.aStepStaysInDoubtOnTheNewDisksOfARestore`.
