# Purging a table's former name destroyed the living table's history

**Found by** model testers of history and of feeds, and a model that reviewed the design.

**How it showed.** `staging` was rebuilt and renamed. `DROP TABLE IF EXISTS staging PURGE` then destroyed its deltas from before the rebuild. That
also changed `table_origin()`, so `ingest` applied its whole topic again, and consumers were lost. `GRANT` on the old name opened those deltas too.

**Cause.** The generation before the rebuild stayed under the old name, and looked like a dropped table.

**Fix.** A name finds only the latest generation of a [`LogicalTable`](../one-identity.md). The catalog refuses a definition that names another, so a
`REVOKE` that a rebuild overtakes no longer misses the living rows.

**Test.** `TableIdentityTest.aFormerNameReachesNoPartOfTheTable` and its two neighbours;
`GenerationsTest.aDefinitionThatARebuildHasOvertakenChangesNoPartOfTheTable`.
