# A primary key could take its own table's name

**Found by** a model tester of clients. `CREATE TABLE t (a INT CONSTRAINT t PRIMARY KEY)` left two relations of one name, and its dump lost the key. Also, `CREATE TABLE IF NOT EXISTS ... AS` got 42P07 for an index's name.

**Cause.** The key's name was looked for before the table existed, and `IF NOT EXISTS` did not look at indexes.

**Fix.** The first gets 42P07, and the second is skipped.

**Test.** `DefinitionEdgesTest.aKeyAndATableCannotShareAName`.

**Cost.** None.
