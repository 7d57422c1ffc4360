# A second recovery, from a folder copied before the first, leaves lost deltas in the engines (open)

**Found by** the model tester of the core. The engines then serve a lost delta in place of the new one that takes its number.

**Cause.** `LostDeltas`, `RedoLog` and `KnownMembers` store how many recoveries they have seen. The older folder knows nothing of the first, so the count is one both times.

**Why it is open.** The two recoveries can have the same term, index and last delta. Each needs an id of its own, in the catalog and in those three files, which is a change
of format. It was found too late for that, and no fix was tried. Rewinding only copies that are ahead of the catalog would miss a node that starts after the next write.

**Test.** `RecoveryTest.nodesCanTellASecondRecoveryFromAFolderThatWasCopiedBeforeTheFirst` is expected to fail.
