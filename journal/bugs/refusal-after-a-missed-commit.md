# A recovery could run a write that had been refused

**Found by** a model tester of the record, as a lead. A commit that missed its second zone left its table locked, so the next entry was refused, and its client told so at once. A log without the verdict runs both.

**Cause.** Only the refusal by the verdict itself waited for the second zone to have it.

**Fix.** So does every refusal that the verdict covers, unless its entry is only bookkeeping.

**Test.** `MissedCommitsTest.aRefusalThatFollowsFromTheVerdictWaitsForItToo`.

**Cost.** In the seconds until the outside member is marked down, such a statement gets 40003 in place of its refusal.
