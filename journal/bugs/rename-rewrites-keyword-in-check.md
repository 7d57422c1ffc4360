# Renaming a column called year changed the unit of extract in a shown CHECK

**Found by** a model tester of SQL.

**How it showed.** `pg_get_constraintdef`, `pg_dump` and `LIKE` gave `extract(tax_year FROM issued)`.

**Cause.** Every word that looked like the column's old name was replaced.

**Fix.** The binder says which words name columns.

**Test.** `KeptNamesTest.renamingAColumnLeavesWordsAloneThatOnlyLookLikeIt`, seen to fail first.

**Cost.** None.
