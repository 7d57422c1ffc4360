# A read right after a new table's first change failed on a busy machine

**Found by** the comparison with PostgreSQL, under a load of 250 to 490: 55000, since the table's copies took up to 151 s to open.

**Cause.** Opening a copy synced a folder, on a thread that gives way to all others. The sync had gone already, which
`ManyCopiesTest.aCopyThatNeverGetsARowCostsTheDiskNothing` holds. But the opening still queued behind every other table's applies.

**Fix.** A copy whose shard has released nothing opens on the threads that wait for disks. Lookups then see its first change through the stage. A scan still waits for the apply.

**Test.** `DrainingStageTest.aNewTablesFirstRowIsFoundWhileEveryWriteThreadIsBusy`, which failed before. The comparison was not repeated under that load.

**Cost.** None.
