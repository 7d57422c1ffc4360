# A view of a retyped column could not read earlier deltas

**Found by** a model tester of tables and names. After a view was made again around `ALTER TYPE`, it got 42703 at every earlier tag.

**Cause.** Its columns had to have today's types or narrower ones, and today's ids.

**Fix.** A column that was cast is found by its place. Unless a widening keeps its values, it has its old type, as it does in the table.

**Test.** `PastNamesTest.aViewGivesARetypedColumnItsOldTypeAtAnOldDelta`.
