# TRUNCATE got "no such table" for a name that always had one

**Found by** the model tester of the core.

**How it showed.** While another client repeated `DROP TABLE r PURGE; CREATE TABLE r ...` as one query, `TRUNCATE r`, `LOCK TABLE r` and an `ALTER TABLE r` on its own got 42P01.

**Cause.** They sent the old table's id. Only the other changes [looked again](new-swap-gives-no-such-table.md) for its successor.

**Fix.** Every lock looks again. A definition on its own that gets 42P01 is run once more, with a rehearsal.

**Test.** `DefinitionsTest.aStatementFindsTheTableThatHasJustTakenItsName`, seen to fail first. The find passes on real processes.

**Cost.** One more round trip for a definition whose table is really missing.
