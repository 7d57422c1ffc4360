# A view's spelt-out `*` was ambiguous

**Found by** model testers of clients. Once a table under a `*` had gained a column, the view's dump got 42702 if a column of `USING`, or of a subquery without an alias, had a namesake.

**Cause.** Such a column belongs to no named item, and was written bare.

**Fix.** If its name is repeated, the subquery gets an alias, and a merged column is written in terms of its two sides (`Restatement`).

**Test.** `ViewTextTest.aSpeltStarTellsApartColumnsOfOneName` and `aStarIsSpeltOutOverAnUnnamedSubqueryThatRepeatsAName`.

**Cost.** None.
