# Rows that look alike were mixed up across a rebuild

**Trigger.** Two rows differ only in a key column. The table is rebuilt, and that column is dropped then or later.

**Effect.** `FOR SYSTEM_TIME ALL` showed an untouched row as ended by the rebuild and begun again, and gave another its neighbour's `sys_from`. Each delta's rows were right.

**Cause.** Versions were paired by today's columns, each with its neighbour in time. That takes for granted that no two are alike, which held only for the hidden key.

**Fix.** Generations with the same key are joined by that key, whether or not it still exists. Across a change of key, equal rows are numbered on each side and paired by number.
Pairing those by columns that were dropped later would need every generation's stored values at both ends of each chain, and was not built.

**Tests.** The two `rowsThat...` tests of `RebuiltHistoryTest`.
