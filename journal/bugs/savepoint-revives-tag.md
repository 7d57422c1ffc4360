# ROLLBACK TO brought back a tag of a purged table

**Found by** a model's review of the design, and shown by model testers of transactions and of backups.

**How it showed.** A transaction made a tag, set a savepoint and dropped it. Another purged the table, and the tag came back. It could not be dropped, `sys.tags` failed, and no later backup could be restored.

**Cause.** A branch was trusted to be valid because of its locks, and a tag locks no table.

**Fix.** `ROLLBACK TO` and `COMMIT` get 40001 if they would make the catalog [unsound](../integrity.md). A restore and an upgrade mend a state that has such a tag.

**Test.** `RevivedDefinitionsTest` and `RepairsTest`, seen to fail first.

**Cost.** One pass over the definitions for each commit that defines something.
