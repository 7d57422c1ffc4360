# A repeat got a type's or a query's error in place of its label's 23505

**Found by** a model tester, as a lead.

**How it showed.** `SET LOCAL label = 'x'; SELECT sum(n) FROM t; ALTER TABLE t DROP n; ALTER TABLE t ADD n UUID`, repeated after it had committed, got 42883,
which means that nothing was saved. One that read a table and then dropped it got 42P01.

**Cause.** Only changes and definitions asked for their label before they reported an error, and only for twelve listed codes.

**Fix.** `Repeats` asks in the one place through which every error passes, for every class of error that rows or definitions can cause. A query keeps its own error
if the label was left set after the connection had heard that it committed.

**Test.** `DefinitionsTest.aRepeatHearsOfItsLabelThoughItsFirstTry...` and `aQueryHearsOfALabelOnlyIf...`, both seen to fail first. Both triggers give 23505 on real processes.

**Cost.** Two more entries in the catalog for a query's error under a label.
