# Steps of ordinary migrations were refused

**Found by** a model tester of schema change, beside PostgreSQL 18. None lost a row.

| What showed | Cause | Fix |
| --- | --- | --- |
| After `ADD VALUE`, a view with a column of that enum could never be replaced | Its columns were compared with their labels | From version 4, an enum is compared by its id |
| `ADD PRIMARY KEY USING INDEX` got 2BP01 if a foreign key rested on the index | The index was dropped first | It goes after its successor has come |
| `DROP SCHEMA ... CASCADE` got 2BP01 for a column of its enum elsewhere, and `DROP TYPE ... CASCADE` 0A000 for one in a key | Each had its own list of dependents | Both use one routine, which drops the key too |
| Renaming an index or a constraint deleted its comment | Comments go by names | The statement sets it again |
| `DROP INDEX` of a unique index, or a `CASCADE` into another table, got 55P03 at once beside a writer | Only tables that a statement names were queued for | A definition queues for any table that the catalog finds busy |

Two remain, with tests that are expected to fail. A parent's rebuild runs its children's deferred checks early, since pending checks name a generation.
A view may call `nextval` of a sequence that does not exist, and fails when it is read.

**Tests.** `MigrationStepsTest`, and `QueuedStatementsTest.aDefinitionQueuesForATableThatItAltersWithoutNaming`.
