# Default privileges outlived their schema

**Found by** a model tester of schema change. They committed just after a `DROP SCHEMA`, and then opened the tables of a later schema of that name.

**Cause.** The definition locked its users' names, and not its schema's.

**Fix.** From version 4 it locks that too, so one of the two waits for the other.

**Test.** `MigrationStepsTest.defaultPrivilegesHoldTheirSchemaUntilTheyCommit`.
