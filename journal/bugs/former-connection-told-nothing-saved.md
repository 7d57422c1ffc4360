# A write's former connection was told to run it again after it had committed

**Found by** a model tester of clients' records. One connection resumed a write and committed it. The former one's `COMMIT` then got 40001, "nothing was saved", so a retry loop would apply an unlabelled write twice.

**Cause.** Any write that was no longer open was taken for rolled back.

**Fix.** Before a transaction that has shared its write reports 40001 or 55000, it looks for another owner, and for the write among the deltas since it began (`Resumption.explain`). It gives 42501 if it finds either, and 40003 if the catalog does not say.

**Test.** `ResumedWritesTest.theFormerConnectionIsToldToRunItAgainOnlyIfItWasRolledBack`.

**A gateway that was cut off** still gave 55000, since its stale state showed the write as its own. Only a rollback that the catalog has taken proves that nobody can commit it.
So a write that is still open in that state after its rollback was tried gives 40003 (`aFormerGatewayThatIsCutOffDoesNotSayThatNothingWasSaved`). That also goes for one that nobody has resumed.

**Cost.** Such a failure reads the records of the deltas since its write began.
