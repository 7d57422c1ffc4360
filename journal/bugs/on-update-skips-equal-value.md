# ON UPDATE did not act when 1.0 became 1.000

**Found by** a model tester of SQL.

**How it showed.** A child kept the old form, and `RESTRICT` passed. So too for -0, intervals and JSONB.

**Cause.** A value counted as changed only if it was unequal.

**Fix.** `Departures` compares the stored bytes, as PostgreSQL does.

**Test.** `ConstraintEdgesTest.anUpdateActsThoughTheNewValueEqualsTheOld`.
