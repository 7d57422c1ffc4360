# `COMMIT` missed a parent that had been acknowledged

**Found by** a model tester's record of requests.

**How it showed.** A valid transaction now and then got 23503 for a deferred foreign key.

**Cause.** The check read the parent at the delta that its gateway happened to know.

**Fix.** A missing parent is looked for again at the proven latest delta.

**Test.** `FinalRowsTest.aDeferredKeyFindsAParentOfWhichItsGatewayHasYetToHear`.

**Cost.** A check that fails runs twice.
