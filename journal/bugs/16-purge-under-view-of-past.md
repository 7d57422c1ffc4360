# PURGE destroyed a table whose past a view reads

**Found by** the model tester of SQL beside PostgreSQL.

**How it showed.** `DROP TABLE t PURGE` succeeded under a view of `t FOR SYSTEM_TIME AS OF DELTA n` or of `changes()`, which then
gave 42P01.

**Cause.** A view recorded only the tables that it reads at the latest delta.

**Fix.** It records the others too, by id (`View.pastTables`). They refuse DROP and PURGE with 2BP01, CASCADE reaches the view,
and their owners may drop it.

**Test.** `ViewsTest.aTableCannotBeDroppedUnderAViewOfItsPast` and `aDroppedTableIsPurgedOnlyWithTheViewsOfItsPast`, seen to fail
first. `purge-under-view-of-past` passes on real processes.

**Cost.** A new component in format 2. A view made under format 1 has no such record, so before a PURGE the gateway plans each of those (`OldViews`;
`aViewOfFormat1KeepsATable...`, seen to fail first). A plain DROP is let through, since the past stays readable.
