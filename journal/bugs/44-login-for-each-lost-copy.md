# An emptied PostgreSQL cost a login for each copy (also E2)

**Found by** the model tester of the connectors, as the likely cause of a failure of `torture --case real-engines` in CI.

**Cause.** `Sessions` ended a connection after any error, even "no such table", and the pool replaces connections one at a time.
Reads had been put right already, and the find passed. Applies had not: each one that met a missing table or mark still cost a login.

**Fix.** After a loss, or an error of our own, the transaction is rolled back and the connection is kept, unless a COPY is still open on it.

**Test.** `PostgresContractTest.anEmptiedServerCostsNoLoginForEachCopy`, which failed before.

**Cost.** None.

**Rerun.** `torture --case real-engines --seconds 0` passed three runs of three, on two cores that each also ran a busy loop, on a machine under a load of 90 to 280.

| Seed | Seconds | Writes committed | Reads on postgres, valkey |
| --- | --- | --- | --- |
| 262412793 | 465 | 683 | 55, 71 |
| 378427414 | 528 | 779 | 64, 53 |
| 647361247 | 456 | 824 | 56, 83 |
