# ClickHouse's key columns were never checked, and Tarantool showed a key's raw bytes

**Found by** a model tester of real servers.

**Cause.** In ClickHouse only sums and views read the key's columns, so `CHECK TABLE` missed one that was changed by hand. Tarantool's function left out arrays among the values, but not in the key.

**Fix.** Every read in ClickHouse compares the key's columns with `sys_key`, as in PostgreSQL, except those that are kept as PostgreSQL's text. Tarantool's function leaves such a column out, as the manual says.

**Cost.** ClickHouse sends each key twice. That was not timed.

**Tests.** `ClickHouseContract.aScanRefusesAKeyColumnThatWasChangedByHand` and `RealEnginesTest.keysOfEveryKindSurviveAndTarantoolsFunctionLeavesOutAnArray`.
