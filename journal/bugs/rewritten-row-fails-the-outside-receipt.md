# A row that was written again unchanged made `receipt.py` report a forgery

**Found by** the [record check](../record-check-of-format-5.md). `VERIFY TAG` passed, and the script said that a table differed at a delta which had set a key to its own value.

**Cause.** Such a write ends a version and begins another, and a seal counts both. The script, and the format's page, took the ended versions from `each_change()`, which leaves out a row whose values stay.
So any table that had been given a row twice failed. The seals themselves were right.

**Fix.** `each_version()` lists the stored versions between two deltas, and the script reads that. `FOR SYSTEM_TIME ALL` would not do: it joins versions across a rebuild, and is refused across a conversion.

Beside it, `each_change()` of a materialized view ran the view's query over the table's changes. It now gets 0A000, as `changes()` did.

**Tests.** `ReceiptsTest.aReceiptHoldsEverywhereThroughMigrationsAndArchiving`, `ConsumersTest.eachVersionHasTheRowsThatWereWrittenAgainUnchanged` and `aMaterializedViewHasNeitherChangesNorVersions`.
