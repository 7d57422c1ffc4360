# A purged table's rows stayed in the catalog's log if the same query created a table

**Found by** the model tester of the core. After `DROP TABLE t PURGE; CREATE TABLE t (...)` as one query, a small write's rows were still in all three logs 76 s later.

**Cause.** A member took a fall in the number of tables as the sign of a purge. Since the definitions of a query became one entry, that number can stay the same.

**Fix.** It counts the ids that have no table any more (`RatisMachine.purges`). A start already did so.

**Test.** The second case of `ErasureTest`, seen to fail before.

**Rerun.** The find exits 0 on real processes.

**Cost.** One pass over the tables' names for each entry that creates a table.
