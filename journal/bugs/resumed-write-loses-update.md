# A resumed write overwrote an update that it never saw

**Found by** a model tester of storage.

**How it showed.** A transaction read a balance, another added to it, and a part stored the old one. After `resume_write()`, `COMMIT` succeeded.

**Cause.** Only the first gateway knew the transaction's delta.

**Fix.** The catalog keeps a shared write's `WriteBasis`. It is told at `write_id()`, and again before a later first read is answered. The resuming
transaction reads at that delta, and its commit checks every table against it.

**Test.** `ResumedWritesTest`.

**Cost.** One more log entry for each shared write. A cluster at version 3 cannot keep the basis.
