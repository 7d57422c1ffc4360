# A closing last_commit_delta() gave the previous write's delta, or failed after the commit

**Found by** the model tester of the clients, as a lead. The model that fixed it found the second part by reading.

**How it showed.** `CREATE TABLE e ...; INSERT INTO e ...; SELECT last_commit_delta()` gave the delta of an earlier write, though the manual says that a closing
one always works. And `DROP TABLE t PURGE; SELECT last_commit_delta(), read_delta()` got 55000 with the table gone, if the catalog went away just after the drop.

**Cause.** Only definitions without rows committed ahead of that statement. It then ran as any query does, which asks the catalog and can be cancelled.

**Fix.** Rows commit ahead of it too, with or without definitions, so that `IF NOT EXISTS` does not decide the answer. It is answered from what the gateway knows.

**What stays.** A second model tester noted that it still gives the commit before if the Sync comes later, or inside an expression. The write is open then, so that is its last
commit, as in format 1. Refusing it would roll back scripts that format 1 ran. The manual says when to `COMMIT` first.

**Test.** `DefinitionsTest.aClosingLastCommitDelta...` and `aClosingQuestion...`, both seen to fail first. The first trigger passes with psql on real processes; the second was not rerun there.

**Cost.** A change of behaviour for `INSERT ...; SELECT last_commit_delta()` in one query.
