# Adding a serial column failed on a row that a NOT VALID check tolerates

**Found by** a model tester of SQL.

**How it showed.** `ADD COLUMN` with a volatile default got 23514.

**Cause.** Such a column is filled by writing every row anew, and those were tested.

**Fix.** That write skips the constraints, none of which can be on the new column yet.

**Test.** `ConstraintEdgesTest.aSerialColumnIsAddedToRowsThatAnUnvalidatedCheckTolerates`.
