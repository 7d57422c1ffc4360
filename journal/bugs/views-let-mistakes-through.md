# A view could name a missing sequence, and its column be altered

**Found by** a model tester of migrations, beside PostgreSQL. `CREATE VIEW ... nextval('absent')` failed only as it was read. `ALTER ... TYPE` to the type that a view's column had was accepted.

**Cause.** Strings were only noted, and the catalog looks only at types that change.

**Fix.** Both are refused, with 42P01 and 0A000. A missing sequence is let through under `check_function_bodies = off`, which every dump sets: those of earlier releases may have a view before its sequence.

**Test.** `MigrationStepsTest.aViewCannotDrawOnASequenceThatDoesNotExist` and `DefinitionEdgesTest.aViewsColumnCannotBeGivenEvenTheTypeThatItHas`.

**Cost.** None.
