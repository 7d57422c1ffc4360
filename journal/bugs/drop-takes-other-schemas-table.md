# A drop destroyed a table that its transaction never read

**Found by** a model tester of tables and names. A transaction read `app.t` as `t`, another renamed it, and `DROP TABLE t PURGE` destroyed `public.t`.

**Cause.** Only changes of rows compared a name's meaning with that at the transaction's delta.

**Fix.** `DROP TABLE`, `ALTER TABLE`, `CREATE INDEX` and `RESTORE` do so too, and get 40001. They also refuse another table of the same schema and name. If the table that was read has been purged, the events show that it had the name.

**Test.** `PastNamesTest`: `aTransactionDoesNotChangeAnotherTableThanItReadsByThatName`, `aPurgeDoesNotTurnAReadersChangeOnTheTableThatWasHidden` and `aTransactionDoesNotPurgeAnEarlierNamesakeOfTheTableThatItReads`.
