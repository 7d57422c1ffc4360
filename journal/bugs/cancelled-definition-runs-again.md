# A definition whose write was cancelled ran again, and committed

**Found by** a model tester of the clients.

**How it showed.** A lone `DROP VIEW` waited for a name. An operator ended its write with `cancel_write`, and the view was dropped all the same.

**Cause.** A lone definition ran once more after any 40001.

**Fix.** It does so only if the catalog has marked its gateway as down meanwhile.

**Test.** `OutcomesTest.aLoneDefinitionWhoseWriteIsCancelledDoesNotRunAgain`, seen to fail first.

**Cost.** None.
