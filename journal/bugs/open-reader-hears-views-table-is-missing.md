# An open reader was told that a view's table did not exist

**Found by** a model tester of migrations. After another had pointed a view at a new table, a transaction that read it got 42P01, which no driver retries.

**Cause.** A view has no history, and its new table did not exist at the reader's delta.

**Fix.** The reader gets 40001, and its retry succeeds. Reading the new table at a later delta would break the snapshot, and the old text is not kept, so the read itself is still refused (`DefinitionEdgesTest.anOpenReaderCanReadAViewThatIsPointedAtANewTable`).

**Test.** `DefinitionEdgesTest.suchAReaderIsToldToRetry`.

**Cost.** None.
