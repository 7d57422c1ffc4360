# ClickHouse changed the values of a widened array

**Found by** a model tester of real servers. After `CHAR(4)[]` became `TEXT[]` its copy gave `{"HAM "}`, and after `REAL[]` became `FLOAT8[]` other numbers than every other engine.

**Cause.** An array is stored there as PostgreSQL's text under its type, and was read under the new one.

**Fix.** The copy writes its changes again under the wider type before its head takes that type. The new text reads alike under both types, so reads go on and a cut is harmless.

**Cost.** Such a change of type rewrites each ClickHouse copy at its next apply.

**Test.** `ClickHouseContract.aWidenedArrayKeepsItsValuesAtEveryDelta`.
