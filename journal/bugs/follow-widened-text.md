# After `CHAR(n)` became `TEXT`, `follow` named the same rows by other keys

**Found by** a model tester of feeds. A reader kept a deleted row.

**Cause.** The change stores nothing again, so it gave only `columns`, though padding and digits are then printed otherwise.

**Fix.** `PEEK` reports a widened `CHAR(n)` or `REAL` as a rebuild.

**Cost.** Every row is sent twice at such a change.

**Test.** `ConsumersTest.aWiderTypeThatPrintsValuesOtherwiseHasEveryRowSentAgain`.
