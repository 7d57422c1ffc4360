# A parent's rebuild ran its children's deferred checks at once

**Found by** a model tester of migrations. A transaction that inserted a child, changed a type of its parent, and then inserted that parent's row got 23503.

**Cause.** A pending check names its parent's generation, and would not have been recognized after the rebuild.

**Fix.** Checks of a child's new values stay pending. If their parent's generation has ended, they are run against each key on those columns that it may have become.

**Test.** `MigrationStepsTest.aParentsRebuildLeavesItsChildrensChecksDeferred`.

**Cost.** None.
