# A read by key at an old delta answered from the table that has the name today

**Found by** a model tester of rights.

**How it showed.** After a swap of names, a read by key under `SET delta` gave the other table's row, once any connection had run the same text at the latest delta.

**Cause.** `EarlyRead` accepted a cached plan by its table's present name.

**Fix.** It compares the name at the delta that is read. So does the check of a prepared statement's parameter types.

**Test.** `PastNamesTest`, seen to fail first.

**Cost.** None.
