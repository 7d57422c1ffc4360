# Acknowledged definitions vanished if their query asked for a joined write's id

**Found by** the model tester of the clients.

**How it showed.** Outside a block, `CREATE TABLE n (...); SET LOCAL write = '4711'; SELECT write_id(); UPSERT INTO t ...` was acknowledged. The rows committed, and `n` never existed.

**Cause.** `write_id()` had pending definitions take effect only in a block, but joined the write anyway. The query's end then left them to the commit of a write that it did not own.

**Fix.** They take effect under `SET write` too. And a commit whose write does not carry its pending definitions is refused.

**Test.** `DefinitionsTest.aQueryThatAsksForTheIdOfAJoinedWrite...`, seen to fail first.

**Rerun.** The find exits 0 on real processes.

**Cost.** None.
