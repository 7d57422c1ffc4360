# RESTORE across a rebuild gave wrong values in three ways

**Found by** model testers of history and of SQL.

**How it showed.** After NUMERIC, INT and NUMERIC again, restored values stayed rounded. A column added since kept its later values where the rest of
the row was unchanged. A column that was both renamed and converted by `USING` was blanked.

**Cause.** Old values were cast through every type in between. Rows were compared in the old columns alone. A converted column was known only by its
name.

**Fix.** A type in between is used only if it loses nothing, or no cast leads past it. A row is also written if a newer column has a value of its own.
`LogicalTable.heirsOf` follows a column through each rebuild.

**Test.** The tests of `RESTORE` in `ConversionsTest`.

**Cost.** The catalog keeps one schema for a delta. So a transaction that rebuilds a table, and then drops one column and adds another with no
default, looks like a conversion and a rename, and `RESTORE` across it is refused.
