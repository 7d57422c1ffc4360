# A small write missed a table that was dropped and created in one step

**Found by** the model tester of the clients.

**How it showed.** An `UPDATE` got 42P01 across `DROP TABLE t; CREATE TABLE t`, though a `t` existed at every moment.

**Cause.** Its commit named the old table's id, and only a busy table made it run again.

**Fix.** It runs again, and taking a lock looks the name up once more.

**Test.** `SmallWritesTest.aSmallStatementFindsTheTable...`, seen to fail first. The find passes on real processes.

**Cost.** None.
