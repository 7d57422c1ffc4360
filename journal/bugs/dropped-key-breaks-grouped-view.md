# Dropping a primary key broke a view that groups by it

**Found by** a model tester of history.

**How it showed.** The drop succeeded, and each read of the view got 42803.

**Cause.** Nothing records that a view selects columns which only the key determines.

**Fix.** The drop plans the table's views again. It gets 2BP01 for one that no longer groups, or drops it under `CASCADE`.

**Test.** `ConstraintEdgesTest.aKeyThatAViewGroupsByGoesOnlyWithThatView`.
