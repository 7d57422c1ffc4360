# After ROLLBACK TO, two views or two enums had one id

**Found by** a model's review of the design, and shown by a model tester of transactions.

**How it showed.** A transaction created a view, set a savepoint and dropped it. Another view got its id, and the first came back. A grant on one then opened both. With enums, dropping one dropped the other's columns.

**Cause.** The next id was one more than the highest in sight, and only the gateway has a savepoint's definitions.

**Fix.** From version 4 the ids come from counters that nothing lowers (`LastIds`).

**Test.** `RevivedDefinitionsTest`, seen to fail first.

**Cost.** Two numbers in the catalog's state. A cluster at version 3 keeps the old rule, since all members must agree.

**Still open.** `cluster upgrade` parts two views of one id, but not two enums (`RepairsTest.theUpgradeGivesTwoTypesIdsOfTheirOwn`). Two ways were worked through, and neither was built:

- A new id in every stored column of the type. A standby's stream cannot change the columns of past deltas, and a log that holds an upgrade would replay to another state.
- A new id from the next delta on. Types are equal by their ids, so a column would then not compare with itself at an older delta, and `RESTORE` across that delta would see another type.
