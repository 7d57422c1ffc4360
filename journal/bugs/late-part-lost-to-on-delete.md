# A resumed COMMIT deleted an acknowledged part's row

**Found by** a model tester of clients' records, on real processes.

**How it showed.** Part 0 deleted a customer. `COMMIT` staged the cascade to an invoice, and its gateway died. The write was resumed, and part 1 moved the invoice to
another customer. The commit succeeded without the invoice. A row with two `ON DELETE` actions got a false 23503 if the first `COMMIT` had run only one.

**Cause.** Actions were staged as ordinary statements. So they outlived their `COMMIT`, followed every part, and counted as the write's own changes, on which no action runs.

**Fix.** [Whatever a `COMMIT` derives counts for it alone](../final-rows.md).

**Test.** `ResumedWritesTest` of the gateway: `whatAnInterruptedCommitsActionsHaveChangedTakesNoLaterPartsRow` and the two after it. The simulation's loader interrupts half of its commits.

**Left.** A gateway of format 4 still stages its actions so, until it has the new release.
