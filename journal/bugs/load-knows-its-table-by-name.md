# `load` knew its table only by the name that was typed

**Found by** a model tester of loads.

**How it showed.** After a swap of names, or under another `search_path`, a repeated label passed for a table that never had the rows. A table that
was created during a load got the rest of its rows.

**Cause.** The fingerprint had the typed name, and each part resolved that name anew.

**Fix.** The name is resolved once (`Target`). Parts give the schema too, and the fingerprint has `table_origin()`. An older fingerprint passes only
if its delta lists the table's present name, and the table had that name then.

**Test.** `LoadingTest.aLabelPassesOnlyForTheTableThatItLoaded` and `aLoadStaysWithItsTableWhenItsNameComesToMeanAnother`.

**Cost.** One more query for each load, while the files' heads are read.
