# `load Ålesund --replace` replaced the rows of `ålesund` (14)

**Found by** the model tester of the connectors' open leads.

**Cause.** `load` and `export` put every letter of the name in lower case. SQL does so only with A to Z.

**Fix.** They fold as SQL does.

**Test.** `LoadingTest.aNameIsFoldedAsSqlFoldsIt`, seen to fail first. `load-folds-name-into-other-table` exits 0.

**Cost.** None.
