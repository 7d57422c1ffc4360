# What was read at an early tag could be dropped or overwritten without 40001

**Found by** the model tester of the clients.

**How it showed.** `CREATE TAG p; SELECT await_applied(0)`, a read at `p`, and then `DROP COLUMN`, `DROP TABLE` or `UPSERT` in the same transaction committed over another
connection's later `UPDATE`.

**Cause.** Reads of the past were noted only while definitions were pending, and the second statement had made the tag take effect. A lookup by key then took the fast path, which notes nothing.

**Fix.** Both go by whether the transaction has any definitions, pending or early.

**Test.** `DefinitionsTest.whatWasReadAtATagThatTookEffectEarly...`, seen to fail first. The find passes on real processes.

**Cost.** None.
