# A part was lost to an earlier TRUNCATE

**Found by** a model tester of the record of requests.

**How it showed.** After `TRUNCATE` and then `write_id()`, a part's rows were saved only if their keys were new. So too after a `DELETE` by a condition, a cascade, `RESTORE`, `REVERT`, and an `UPSERT` that reads its table.

**Cause.** Whether a statement depended on its rows was decided by its verb.

**Fix.** Every change of rows that were found counts, in `TableWriter.add`, and so does an upsert whose plan reads its table. `COMMIT` gets 0A000 for a key that both changed, as the manual says.

**Cost.** Such a write is refused, not merged.

**Test.** `WritePartsTest.aPartIsNotLostToAStatementThatFoundItsRowBeforeTheWriteWasShared`.
