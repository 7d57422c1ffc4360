# A DROP TABLE that waited behind a rename destroyed the renamed table

**Found by** a model tester of transactions.

**How it showed.** `DROP TABLE IF EXISTS incoming PURGE` waited for a transaction that renamed `incoming`, and then purged it under its new name. A queued `ALTER TABLE` changed the renamed table too.

**Cause.** A definition resolved its names before the wait, and again only after an error.

**Fix.** It begins again if anything was defined while it took a table ([design](../names-after-a-wait.md)).

**Test.** `QueuedStatementsTest`, seen to fail first.

**Cost.** None.
