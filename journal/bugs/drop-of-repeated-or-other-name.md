# `DROP` mishandled a repeated name, and one of another kind

**Found by** a model tester of schema changes. `DROP TABLE c, p, c` got 42704. `DROP TABLE IF EXISTS` of a view or a sequence succeeded and dropped nothing.

**Cause.** The repeated table's foreign key was dropped twice. A relation that was no table counted as absent.

**Fix.** Each table is taken once, and another kind of relation gets 42809, as in PostgreSQL.

**Test.** `DefinitionEdgesTest.aTableMayBeNamedTwiceInADrop`, `DefinitionEdgesTest.aDropRefusesAnotherKindOfRelation`.

**Cost.** None.
