# A second recovery, from a folder copied before the first, leaves lost deltas in the engines (open)

**Found by** the model tester of the core. An engine node that starts at once stops itself, as it holds a delta that the catalog does not know.
Started after the next write, it serves the lost delta in place of the new one of that number. Both showed on real processes.

**Cause.** `LostDeltas`, `RedoLog` and `KnownMembers` store how many recoveries they have seen. The older folder knows nothing of the first, so the count is one both times.

**Why it is open.** The two recoveries can have the same term, index and last delta. Each needs an id of its own, in the catalog and in those three files, which is a change
of format. It was found too late for that, and no fix was tried.

**Test.** `RecoveryTest.nodesCanTellASecondRecoveryFromAFolderThatWasCopiedBeforeTheFirst` is expected to fail.
