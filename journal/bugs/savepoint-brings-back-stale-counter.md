# ROLLBACK TO made a sequence repeat

**Found by** a model tester of the record of requests.

**How it showed.** A transaction altered a sequence, set a savepoint and dropped it. Others took numbers, which came again after `ROLLBACK TO` and `COMMIT`.

**Cause.** The drop hid the copied counter, for which others wait.

**Fix.** They also wait for an open drop.

**Cost.** `nextval` waits for an open drop or rename.

**Test.** `SequenceOrderTest.anAlterationThatASavepointCanBringBackStillHoldsItsSequence`.
