# Reverting a migration that had moved values left them nowhere

**Found by** a model tester of schema change. One delta added `cents`, filled it from `amount` and dropped that. `REVERT DELTA` made every `cents` NULL. A table that was copied behind a view of its old name was emptied likewise.

**Cause.** [The earlier fix](revert-of-rebuild-by-hand-empties-table.md) looked only for a column or a table of the same name.

**Fix.** `REVERT` leaves definitions, so it cannot give such rows back as they were. It is refused, and saves nothing, if rows would change in a table that both gained and lost a column in the delta, or in a new one that a view shows under a name which the delta freed.

**Cost.** That also refuses a delta whose two columns had nothing to do with each other. `RESTORE` still takes it.

A move into a column that was there before, or into another table, is still undone as the manual says: each column gets its earlier value, and the dropped one stays dropped. Its values are in the history.

**Tests.** `MigrationStepsTest.aMoveOfRowsBehindAViewOfTheOldNameIsNotReverted` and `norIsAMoveOfValuesIntoAnotherColumn`.
