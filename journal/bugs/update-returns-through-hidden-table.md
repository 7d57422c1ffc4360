# `ingest` let an update come back through a table that it could not see

**Found by** a model that read the code. Two tables referred to each other's unique columns with `ON UPDATE CASCADE`, and the user could see only one. A cascade then changed a row that a later record had written.

**Cause.** Records took a statement each only if `pg_constraint` showed an action that refers to the table, and it lists only the tables that the user can see.

**Fix.** An action can come back only through the tables that this one refers to, directly or not. If one of those cannot be seen, each record takes a statement.

**Test.** `FeedsTest.soItHasIfAnUpdateComesBackThroughATableThatTheUserCannotSee`.

**Cost.** A table with a unique constraint and an `ON UPDATE` action from a hidden table is ingested one record at a time, even if nothing comes back. `SELECT` on that table ends this.
