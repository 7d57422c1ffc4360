# A labelled definition committed without its label

**Found by** a model that read `PendingDefinitions`, as a lead.

**How it showed.** `SET LOCAL label = 'x'; CREATE TABLE ...; BEGIN; SAVEPOINT s`, a `COPY` with a bad option, and `ROLLBACK TO s; COMMIT` made the
table, and `sys.deltas` had no such label. By the manual that means never saved. The lead's own case, with an `INSERT`, was right.

**Cause.** The label passes to the write that a change opens. Only a new rehearsal took it back, and none was due if the change had failed before it
looked at a table.

**Fix.** Just before they are sent, the definitions take every label of theirs that the committing write does not have.

**Test.** `DefinitionsTest.definitionsKeepTheirLabel...`, seen to fail first. The trigger passes with psql on real processes.

**Cost.** None.
