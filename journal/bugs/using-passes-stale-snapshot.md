# A USING overwrote an update that its transaction never saw

**Found by** a model tester of the record, after [the fix for the statements that follow a rebuild](rebuild-loses-update.md).

**How it showed.** A read 100, B added 50, and A committed `ALTER v TYPE BIGINT USING 100 - 10`.

**Cause.** A rebuild takes its table as it is. That is right for a cast, but any other `USING` may rest on an earlier read.

**Fix.** Such a `USING` gets 40001 if the table has changed since the transaction's delta, as dropping the column would.

**Test.** `TableIdentityTest.aUsingThatComputesValuesIsAChangeOfRows`.
