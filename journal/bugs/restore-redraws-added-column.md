# `RESTORE` drew new tokens for rows that nobody had touched

**Found by** a model tester of the fixes to `RESTORE`. Past `ADD token UUID DEFAULT gen_random_uuid()`, or a serial column, it rewrote every row with new values.

**Cause.** Such a column is filled by a change of each row, which counted as one to take back.

**Fix.** A newer column that was added with such a default is left out of the comparison ([now by a record](../column-fillings.md)). A row that differs elsewhere still takes the default.

**Test.** `DefinitionEdgesTest.anUntouchedRowKeepsWhatItDrewAsAColumnWasAdded`.

**Cost.** A later change to only that column stays too.
