# REVERT DELTA of a rebuild by hand deleted every row

**Found by** a model tester of SQL. One delta created a table, copied the rows, dropped the old table and renamed the new one. Reverting it reported success, and left the name with no rows.

**Cause.** `REVERT` undoes rows and leaves definitions. It took the copy for a load, and the table that had the earlier rows stayed dropped.

**Fix.** It gets 42P01, as for any rebuild, if it would change a table that took another's name in that delta (`Takeovers`). The events show that even if the other has been purged.

**Test.** `TableIdentityTest.revertingARebuildByHandIsRefused`.
