# A query's first IF EXISTS was not rehearsed again

**Found by** the model tester of the core, in its record of random scripts.

**How it showed.** `ALTER TABLE t DROP IF EXISTS x; ALTER TABLE t ADD x INT` got 42701 when another connection added `x` meanwhile. A longer script took over that connection's
column, as neither order of the two would.

**Cause.** A statement was kept for a new rehearsal only if something was pending after it.

**Fix.** Those that found nothing to do are kept too, and run again if anybody defines something before the query's later definitions commit.

**The first fix was a regression,** which a second model tester of the clients found. A `DROP TABLE IF EXISTS s PURGE` that had found nothing was run again after
its transaction had read another connection's new `s`, and purged it. Such statements are now forgotten once the transaction has read
(`aDropThatFoundNothing...`, seen to fail first).

**Test.** `DefinitionsTest.aFirstDefinitionThatFoundNothing...`, seen to fail first. The find passes on real processes.

**Cost.** None.
