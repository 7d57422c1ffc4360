# Rows that look alike were mixed up across a rebuild

**Trigger.** Two rows differ only in a key column. The table is rebuilt, and that column is dropped then or later.

**Effect.** `FOR SYSTEM_TIME ALL` showed an untouched row as ended by the rebuild and begun again, and gave another its neighbour's `sys_from`. Each delta's rows were right.

**Cause.** Versions were paired by today's columns, each with its neighbour in time. That takes for granted that no two are alike, which held only for the hidden key.

**Fix.** Generations with the same key are joined by that key, whether or not it still exists. Across a change of key, equal rows were then numbered on each side and paired by number.

**That still swapped `sys_from`,** since it took the oldest row for the one that ended first. Now the old rows are cast to the new key's columns that have since been dropped, and paired by those too.
Rows that are equal even then may be paired in any order if no answer depends on it. Otherwise the read gets 0A000: the old rows began at different deltas and the new ones end at different deltas, or one side differs and has more rows.
A hidden key tells all new rows apart, so it raises that error only where it is read.

**Not taken.** Pairing by dropped columns outside the key would need a second scan of each generation, at its first delta. A `USING` is not stored, so nothing could pair by that.

**Tests.** The `rowsThat...`, `alikeRows...` and `aHiddenKey...` tests of `RebuiltHistoryTest`.
