# A table that one query dropped and refilled lost the rows written meanwhile

**Found by** the model tester of the clients.

**How it showed.** `CREATE TAG pre; DROP TABLE t; CREATE TABLE t (...); INSERT INTO t SELECT * FROM t FOR SYSTEM_TIME AS OF TAG pre` ran as one query,
beside a client that inserted into `t`. Both were acknowledged, and 11 of 20 rows were only in the dropped table's history.

**Cause.** A pending drop takes no lock, and its premise said nothing of the table's rows.

**Fix.** `DroppedReads` notes the delta at which a transaction may have seen what it drops: by any read ahead of the drop, or by a read of the table's past
after it. The premise then holds the table to that delta, and a later change gives 40001. The same goes for a dropped column. A drop that rests on no read passes as before.

**The first fix left a gap,** which a second model tester found: an early effect between the tag and the drop cleared those notes. They now last to the
transaction's end (`anEarlyEffectForgetsNothing...`).

That tester also found the same loss with `TRUNCATE` or `UPSERT` in place of the drop, since the tag is made before the write takes the table. A commit now gets 40001 if
a table that it holds, and has read at its own tag, had changed since (`aTableIsNotRewritten...`, seen to fail first).

**Test.** `DefinitionsTest.whatATransactionHasReadIsNotDropped...`, seen to fail first. The finds pass on real processes.

**Cost.** Such a query is refused for as long as the table's writers go on.
