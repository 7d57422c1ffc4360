# An import copied another table's rows after two schemas swapped names

**Found by** renaming schemas in the source while an import ran.

**How it showed.** A table got the rows of the one that had taken its name, and the import said that it equalled the snapshot.

**Cause.** PostgreSQL looks names up in its latest catalog, whatever the snapshot, and `ALTER SCHEMA ... RENAME` waits for no table's lock. The checksum is of what was read, so it agreed.

**Fix.** After each range and each sequence is read, its name must still give the same oid. If not, the run stops before that table commits.

**Test.** `ImportTest.schemasThatSwapTheirNamesMeanwhileStopIt`.

**Cost.** One small query for each range and sequence.
