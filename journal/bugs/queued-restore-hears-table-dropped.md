# A statement that waited behind a rebuild heard that its table was dropped

**Found by** a model tester of transactions.

**How it showed.** A queued `RESTORE TABLE` got 42P01 for a table that exists. So would a statement of a joined connection.

**Cause.** Both waited for the id that the rebuild ended.

**Fix.** `RESTORE` takes its table [by name](../names-after-a-wait.md). A joined statement gets 40001, since its write's other rows may be for the old columns.

**Test.** `QueuedStatementsTest.aRestoreWaitsOutARebuild`, seen to fail first, and `aJoinedStatementIsToldToRetryAfterARebuild`.

**Cost.** None.
