# An emptied PostgreSQL cost a login for each copy (also E2)

**Found by** the model tester of the connectors, as the likely cause of a failure of `torture --case real-engines` in CI.

**Cause.** `Sessions` ended a connection after any error, even "no such table", and the pool replaces connections one at a time.
Reads had been put right already, and the find passed. Applies had not: each one that met a missing table or mark still cost a login.

**Fix.** After a loss, or an error of our own, the transaction is rolled back and the connection is kept, unless a COPY is still open on it.

**Test.** `PostgresContractTest.anEmptiedServerCostsNoLoginForEachCopy`, which failed before.

**Cost.** None.
