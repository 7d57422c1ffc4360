# A query read the history that it had just truncated

**Found by** the model tester of the clients.

**How it showed.** `ALTER TABLE t TRUNCATE HISTORY BEFORE DELTA n; SELECT count(*) FROM t FOR SYSTEM_TIME ALL`, as one query, counted the truncated versions.

**Cause.** A read took the table's floor from the real state, without the pending definitions.

**Fix.** It takes the higher of the two.

**Test.** `DefinitionsTest.aQueryDoesNotReadTheHistory...`, seen to fail first.

**Rerun.** The trigger passes with psql on real processes.

**Cost.** None.
