# A failed query kept its definitions

**Found by** the model that wrote the take-back of early definitions, and listed as a known issue.

**How it showed.** After 1,000 `ADD COLUMN`s and a statement that needed their deltas, a failure left the columns, with a warning. So did a user who had lost the
right to undo them, and a joined write that held the table.

**Cause.** Definitions could take effect before their transaction ended, and were undone by further definitions, which the catalog could refuse.

**Fix.** Nothing takes effect early: see [definitions in a branch](../definitions-in-a-branch.md). A rollback forgets the branch, and cannot be refused.

**Test.** `BranchesTest`, `DefinitionsTest`, the simulation's `MigrationTest` and `torture --case migrations`.
