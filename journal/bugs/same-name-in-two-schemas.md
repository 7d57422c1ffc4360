# Tables of one name in two schemas could not be joined without aliases

**Found by** a model tester of SQL.

**How it showed.** `live.rate JOIN new.rate` got 42712.

**Cause.** The items of a `FROM` were told apart by their bare names.

**Fix.** Their schemas count too. A reference by the bare name gets 42P09, as in PostgreSQL.

**Test.** `KeptNamesTest.tablesOfOneNameInTwoSchemasNeedNoAliases`, seen to fail first.

**Cost.** None.
