# Drops of indexes were misreported

**Seen.** `DROP INDEX IF EXISTS t_pkey` succeeded, and `pg_indexes` still listed it. `DROP COLUMN` took an index with it, and `sys.events` did not say so.

**Cause.** The key's index exists only in the PostgreSQL catalogs that the gateway makes up, so to the drop it was absent. Events were derived from the command, and from the views that had gone, but not from the indexes.

**Fix.** The drop gives 2BP01, and 42809 for a table or a view. The event is made only for entries of format 3, since replaying an older one with an extra event would renumber all later ones.

**Tests.** `IndexesTest.onlyASecondaryIndexCanBeDroppedAsOne` and `anIndexThatGoesWithItsColumnLeavesAnEvent`.
