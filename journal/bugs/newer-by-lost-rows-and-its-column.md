# `newer_by` kept the wrong row in two ways

**A new primary key ended it.** `DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (...)` rebuilds the table twice, and both rebuilds left the option out of the schema. Nothing said so, and late rows won from then on.
Now both carry it over, unless the new key has the column. While a table has no key, no upsert meets a row, so the option does no harm there.

Test: `NewerByTest.theOptionOutlastsAChangeOfPrimaryKey`.

**`ingest` lost a row that took another's key.** Under a deferrable key, the source creates row 2 before it deletes the old row 2, and `SharedKeys` writes the row that stays in that delete's place.
If it had the lower value it was left out, and the table kept the row that the source had deleted. Now that line deletes the key first, if the table has `newer_by`.

Random transactions of `ModelSource`, with no update that lowers the column, were written through `SharedKeys` to a table with the option. The table differed from its source in 104 of 192 comparisons before, and in none after.
That run was made by hand, without a broker. `LineTest` covers only the line.
