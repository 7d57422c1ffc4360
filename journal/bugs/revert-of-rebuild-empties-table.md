# REVERT DELTA of a rebuild deleted every row

**Found by** a model tester of history.

**How it showed.** Reverting a migration that changed a type or a key succeeded, and left the table empty.

**Cause.** The copied rows counted as inserts into a table that the delta had created.

**Fix.** It gets 42P01, as the manual said, with the advice to `RESTORE`.

**Test.** `TableIdentityTest.revertingARebuildIsRefused`.
