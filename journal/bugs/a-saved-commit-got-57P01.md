# A commit that was saved got 57P01

**Seen.** In a record of clients' requests across a planned promotion, a `COMMIT` on the old primary became delta 1038 and was then answered with
57P01. The manual tells clients to send a statement again after that code, so a write without a label would have been applied twice.

**Cause.** A fence closes the connections from another thread, whatever they are doing. So do `DROP USER`, `pg_terminate_backend` and the loss of an advisory lock.
Only a gateway that is stopping waited until a connection was between transactions.

**Fix.** A connection notes that a commit has begun, until its answer is on the way (`CommitDoubt`). If it is ended in that time, the code is 40003.
Once it has been ended, no commit can begin.

**Test.** `OutcomesTest.aConnectionThatIsEndedDuringItsCommitHearsThatTheOutcomeIsUnknown`.
