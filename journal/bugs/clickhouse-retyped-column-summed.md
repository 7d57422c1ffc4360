# ClickHouse summed a column that had been retyped by hand

**Found by** a model tester of real servers. Sums lost their cents, and nothing was refused.

**Cause.** Only the types of a reply's columns were checked. A sum comes as text, and the idle check reads no value.

**Fix.** An aggregate and the idle check compare all the table's columns, those of the key too, with the layout.

**Cost.** One `DESCRIBE` for each. A copy whose node dies while it widens a column is rebuilt.

**Test.** `ClickHouseContract.aRetypedColumnIsNotSummedAndFailsTheIdleCheck`.
