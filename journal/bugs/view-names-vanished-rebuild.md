# A view of an old delta blocked rebuilds for good

**Found by** a model tester of history.

**How it showed.** After two rebuilds in one transaction, every later one got 42P01.

**Cause.** The view kept the id of the generation in between, which never committed.

**Fix.** A rebuild takes such ids out of the views that it changes, also those that earlier releases left.

**Test.** `TableIdentityTest.aViewOfAnOldDeltaOutlastsSeveralRebuildsInOneTransaction`.
