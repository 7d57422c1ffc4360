# A second USING read converted values

**Found by** a model tester of SQL.

**How it showed.** `ALTER net TYPE ... USING net * 100, ALTER gross TYPE ... USING (gross - net) * 100` stored a wrong `gross`.

**Cause.** Each change of type was a rebuild of its own, over the result of the one before.

**Fix.** The changes of type of one statement make one rebuild. A column that a `USING` reads is dropped after it (`AlterationSteps`). As in
PostgreSQL, a statement cannot change the type of a column twice.

**Test.** `ConversionsTest.everyUsingReadsTheRowAsItWasBeforeTheStatement` and its neighbours.
