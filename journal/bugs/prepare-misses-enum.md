# PREPARE did not find an enum among its declared types

**Found by** a model's comparison with PostgreSQL.

**How it showed.** `PREPARE p (mood)` got 42704.

**Cause.** The list was read with only the built-in types. `EXECUTE` also cast its arguments by the type's bare name, which another search path gives another meaning.

**Fix.** The types are resolved as the statement runs, and the casts name their schema.

**Test.** `PreparedEnumsTest.aDeclaredEnumKeepsItsMeaningOnAnotherSearchPath`.
