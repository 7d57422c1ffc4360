# A cursor WITH HOLD survived ROLLBACK TO

**Found by** a model tester, with a SQL case.

**How it showed.** It showed rows that had been undone.

**Cause.** A savepoint counted only the transaction's own cursors.

**Fix.** It counts the held ones too.

**Test.** `ConnectionResetTest.rollbackToClosesOnlyLaterHeldCursors`, seen to fail first.

**Cost.** None.
