# A write's former connection was told to run it again after it had committed

**Found by** a model tester of clients' records. One connection resumed a write and committed it. The former one's `COMMIT` then got 40001, "nothing was saved", so a retry loop would apply an unlabelled write twice.

**Cause.** Any write that was no longer open was taken for rolled back.

**Fix.** Before a transaction that has shared its write reports 40001 or 55000, it looks for another owner, and for the write among the deltas since it began (`Resumption.explain`). It gives 42501 if it finds either, and 40003 if the catalog does not say.

**Test.** `ResumedWritesTest.theFormerConnectionIsToldToRunItAgainOnlyIfItWasRolledBack`.

**Left.** By reading, a former gateway that is cut off from the catalog still gives 55000 for its own `COMMIT`. That one has saved nothing, but the connection that resumed the write may have.

**Cost.** Such a failure reads the records of the deltas since its write began.
