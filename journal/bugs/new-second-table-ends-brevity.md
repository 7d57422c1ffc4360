# A short query that changed two tables refused small statements

**Found by** the model tester of the clients.

**How it showed.** Beside `UPDATE a ...; UPDATE b ...` in one query, which took under 0.2 s, a lone `UPDATE b` now and then got 55P03 where it should have waited.

**Cause.** The catalog took every `Extend` as word that the write was no longer brief, also the one that takes a second table.

**Fix.** Only one that asks for nothing, or to be joined, says so. The gateway still sends that after a second, which also ends a deadlock.

**Test.** `WritesTest.aBriefWriteStaysSo...` in the catalog, seen to fail first. The trigger passes on real processes.

**Cost.** None.
