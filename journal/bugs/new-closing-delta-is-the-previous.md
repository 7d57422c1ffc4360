# A closing last_commit_delta() gave the previous write's delta, or failed after the commit

**Found by** the model tester of the clients, as a lead. The model that fixed it found the second part by reading.

**How it showed.** `CREATE TABLE e ...; INSERT INTO e ...; SELECT last_commit_delta()` gave the delta of an earlier write, though the manual says that a closing
one always works. And `DROP TABLE t PURGE; SELECT last_commit_delta(), read_delta()` got 55000 with the table gone, if the catalog went away just after the drop.

**Cause.** Only definitions without rows committed ahead of that statement. It then ran as any query does, which asks the catalog and can be cancelled.

**Fix.** Rows commit ahead of it too, with or without definitions, so that `IF NOT EXISTS` does not decide the answer. It is answered from what the gateway knows.

**That was not enough.** A second model tester still got the commit before if the call was cast, or if a pipeline's Sync came late. The manual was at first
narrowed to say so. Now a cast to an integer or to text commits ahead too, and such an Execute waits for the message after it, which the protocol allows. Any other query that
calls the function after a change outside `BEGIN` gets 25001. Committing ahead of any expression was not taken: one that failed would report an error for a saved write.
A change that calls it after a pending `CREATE TABLE` had the same fault, and is refused too.

**Test.** `DefinitionsTest.aClosingLastCommitDelta...` (three), `aClosingQuestion...` and `lastCommitDeltaIsRefused...`, each seen to fail first. On real processes the first trigger passes, the cast
and the late Sync give the right delta, and a fetch ahead of the Sync gets 25001. The trigger with the catalog away was not rerun there.

**Cost.** A change of behaviour for `INSERT ...; SELECT last_commit_delta()` in one query, and that 25001. Format 1 gave the delta before in both, but its manual only ever asked after `COMMIT`.
