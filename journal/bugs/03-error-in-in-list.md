# An error in a later value of an IN list was swallowed

**Found by** the model testers of SQL beside PostgreSQL and of its open leads.

**How it showed.** `DELETE ... WHERE at NOT IN ('2026-01-31', '2026-02-30')` raised no error and removed every row. The same
query gave a count from two engines and 22008 from the other two.

**Cause.** The set of candidates counted as built once its vector was not empty. A later candidate failed, the batch was tried
again in halves, and the retry met a vector with one value and an empty set, which matched nothing.

**Fix.** `InConstants` builds the set aside and keeps it only when it is whole and its memory is counted. The other state that a
retried batch can meet was read for the same mistake: `Constant`, `ArrayReads`, `Arguments.parsed`, the answers of subqueries,
`Tally` and `HashJoin` all keep only finished work.

**Test.** `RowErrorTest.aValueOfAnInListThatFailsIsAnErrorWhereverItStands`, seen to fail first. The cases `error-in-in-list` and
`engines-differ-on-in-list` pass on real processes.

**Cost.** None.
