# A sequence missed its table's new owner

**Found by** a model tester of schema changes. It was made `OWNED BY` the table while an `OWNER TO` was open.

**Cause.** Their locks on the table did not conflict.

**Fix.** From version 4 they do.

**Test.** `DefinitionEdgesTest.aNewSequenceDoesNotMissItsTablesNewOwner`.

**Cost.** `OWNED BY` also conflicts with an open `GRANT` or `CREATE INDEX` on the table.
