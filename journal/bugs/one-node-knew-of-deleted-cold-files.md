# A recovery could go back to cold files that were deleted

**Found by** a model, going through the limits.

**Cause.** Only the node that deleted a range's files noted that on its disk. If it did not answer the plan, nobody objected to an old folder that still named them.

**Fix.** Every engine node notes the deletion when a table lets a range go, whoever's share it is.

**Test.** `AbsentVoterTest.everyEngineNodeCanTellARecoveryThatColdFilesAreGone`, seen to fail.

**Cost.** Each engine node writes two small files, at most every 2 s.
