# A recovery ran commits that had been refused for want of a second zone

**Found by** a model tester of the fix that brought verdicts, before its release. A refused DELETE took effect, and later deltas changed their numbers.

**Cause.** `MemberRecovery` replayed the raw log.

**Fix.** It applies the verdicts first.

**Test.** `SecondZoneTest`.

**Cost.** None.
