# A definition moved its transaction's delta

**Found by** a model that tried a lead from reading. The lead, that another connection's definition moves it, was wrong. The model tester of the core found the same.

**How it showed.** In one query, `SELECT ... FROM t; CREATE TABLE c ...; SELECT ... FROM t` read at two deltas. An `UPDATE` in place of the second read
overwrote a change that the first had not seen, with no 40001.

**Cause.** Every definition made the transaction forget its delta, as it had to when each took effect at once.

**Fix.** A definition sees the latest state, and the transaction keeps its delta. 

**The first fix left a gap,** which a second model tester of the clients found. It let deltas that took effect early move the transaction's delta, so one
`SELECT read_delta()` brought the lost update back. Such deltas now stay pending once the transaction has read.

**Test.** `DefinitionsTest.aTransactionKeepsItsDeltaAcrossItsOwnDefinitions`, and `anEarlyEffectForgetsNothing...`, both seen to fail first. The trigger passes with psycopg on real processes.

**Other leads that were tried, and are no bugs.** Another connection's index, change of engines or `REVOKE` under pending rows (`pendingRowsMeet...`). A table
id that is given out again (`aTableThatGetsTheId...`): stages are kept by write, and plans by id, name and schema. A new table's stage on nodes that hold no copy: a
million rows, committed on real processes with every holder dead, survived the death of all the others and the loss of one disk.

**Cost.** Such a query gets 40001 where it lost an update. After a read, a statement that needs its query's deltas gets 25001.
