# With a pending ALTER, a transaction read its old delta under another's new columns

**Found by** the model testers of the core and of the clients.

**How it showed.** `ALTER TABLE t ADD d INT; BEGIN; SELECT sum(c) FROM t` gave 100. Another connection replaced `c`, and the same read gave the new default.

**Cause.** The definitions were rehearsed again on the newest columns, which were then laid over the rows of the transaction's delta.

**Fix.** Such a read gets 40001 if the stored table's columns are newer than its delta.

**Test.** `DefinitionsTest.anOldDeltaIsNeverReadUnder...`, seen to fail first. Both finds pass on real processes.

**Cost.** That 40001.
