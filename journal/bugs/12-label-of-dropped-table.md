# A label of a dropped table passed for a new table of that name (12)

**Found by** the model tester of the connectors.

**How it showed.** After `DROP TABLE` and `CREATE TABLE`, a repeated `load --label` exited 0 with the old delta, and the new table lacked the rows.

**Cause.** A load's fingerprint has only the table's name.

**Fix.** `sys.tables` has a new column, `created_delta`. A label that committed before it, or whose table is gone, is refused.
The table's id in the fingerprint would have been simpler, but labels of format 1 would then no longer match their own loads.

**Test.** `LoadingTest.aLabelDoesNotPassForAnotherTableOfTheSameName`, seen to fail first. `label-after-drop-and-create` exits 0.

**Cost.** One more query when a label has committed.
