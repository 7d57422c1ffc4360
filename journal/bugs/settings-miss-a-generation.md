# Engines and keep_between_tags did not cross a rebuild

**Found by** a model that reviewed the design, and shown by a model tester of history.

**How it showed.** A new engine lacked the deltas before a rebuild, and `cluster remove` of the old one advised purging the living table. A rebuild
turned `keep_between_tags` back on.

**Cause.** Settings were carried between generations command by command, and these two were left out.

**Fix.** `Generations` gives every generation the rights, engines and policies of the latest, whichever definition changed that. A rebuild passes the
option on.

**Test.** `GenerationsTest.everyGenerationGetsTheTablesEngines`, `TableIdentityTest.aRebuildKeepsEveryPolicy`.

**Cost.** These are rules of the catalog, so they apply from version 4 on.
