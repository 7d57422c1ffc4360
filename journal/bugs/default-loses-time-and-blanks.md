# A default lost its time of day or its blanks for good

**Found by** a model tester of clients.

**How it showed.** `DATE DEFAULT TIMESTAMP '2021-03-04 05:06'` gave midnight once the column was a TIMESTAMP. Blanks that a `VARCHAR(2)` had cut stayed cut as TEXT.

**Cause.** Only numbers and single times were kept as they were written.

**Fix.** So are VARCHAR, arrays of times, and a TIMESTAMP or an INTERVAL that is assigned to a DATE or a TIME. A TIMESTAMPTZ is still converted once, in its writer's zone. Defaults that were stored earlier stay as they are.

**Test.** `WrittenMeaningTest.aDefaultIsConvertedFromWhatWasWritten`.

**Cost.** Such a default of a DATE or a TIME costs what a computed one does.
