# A transaction that rebuilt a table overwrote updates that it never saw

**Found by** a model tester of transactions.

**How it showed.** A read a balance, B raised it, and A rebuilt the table, wrote the balance from its old reading, and committed.

**Cause.** A definition takes its table as it is, and leaves the check of the transaction's delta to the first change of rows. That came under the new
generation's id, which had no past.

**Fix.** Reading, changing or dropping a generation that the transaction has made checks the one that it was copied from
(`CatalogView.requireBuiltFrom`). The rebuild itself still passes, so a migration can alter a busy table.

**Test.** `TableIdentityTest.aRebuildHidesNoUpdateThatItsTransactionMissed`.
