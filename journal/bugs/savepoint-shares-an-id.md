# After ROLLBACK TO, two views or two enums had one id

**Found by** a model's review of the design, and shown by a model tester of transactions.

**How it showed.** A transaction created a view, set a savepoint and dropped it. Another view got its id, and the first came back. A grant on one then opened both. With enums, dropping one dropped the other's columns.

**Cause.** The next id was one more than the highest in sight, and only the gateway has a savepoint's definitions.

**Fix.** From version 4 the ids come from counters that nothing lowers (`LastIds`).

**Test.** `RevivedDefinitionsTest`, seen to fail first.

**Cost.** Two numbers in the catalog's state. A cluster at version 3 keeps the old rule, since all members must agree.

**Existing twins.** The rise to version 4 parts two views of one id, and [version 5 two enums](../automatic-upgrades.md).
