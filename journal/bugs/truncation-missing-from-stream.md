# `TRUNCATE HISTORY` was missing from the stream while a standby lagged

**Found by** a model tester of the operator's tools. A restore to a later delta served erased rows.

**Cause.** The stream carried how far history was deleted, which the standby held back.

**Fix.** For a user's entry it carries the floor.

**Test.** `TwoSitesTest.aTruncationHasItsPlaceInTheStreamThoughAStandbyHoldsTheHistory`.
