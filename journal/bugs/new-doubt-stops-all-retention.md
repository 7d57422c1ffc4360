# One table's refused policy stopped the truncation of other tables

**Found by** the model tester of the core, by reading, and shown by the tester of its fixes.

**How it showed.** Two clocks were an hour ahead for 3 s. A table with a policy by age rightly got 55000 for that hour, but a later table that keeps 3 deltas was not truncated either.

**Cause.** The first error ended each round over the tables.

**Fix.** The round goes on, and reports the error at its end (`Policies.visitTables`).

**Test.** `WrongClockTest.aTableWhosePolicyWaitsOutADoubtDoesNotHoldUpAnothers`, seen to fail before. **Rerun.** The find exits 0.

**Cost.** None.
