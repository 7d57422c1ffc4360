# An unexpected last cell made `load --no-header` delete rows

**Found by** a model tester of loads. A source had gained a column of 0 and 1.

**Cause.** One cell more than the table has columns was taken for `sys_op`.

**Fix.** It is refused, unless `--columns` names it.

**Test.** `BothPathsTest.aCellThatNobodyHasNamedDeletesNothing`.
