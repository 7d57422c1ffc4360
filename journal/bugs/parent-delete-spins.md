# A lone `DELETE` of a parent retried for 30 s

**Found by** a model tester of SQL.

**How it showed.** While a transaction held the child table, it got 55000 after `max_wait`.

**Cause.** Every 55P03 was taken for a lost race.

**Fix.** One that names a table is passed on.

**Test.** `FinalRowsTest.aDeleteOfAParentIsToldAtOnceWhoHoldsTheChild`.

**Cost.** None.
