# Two lookups of a few rows could swell past any heap

**Found by** the model tester of the core. A lookup by a key's prefix, through a stage of 1,000 rows of 600 kB, ended each engine node in turn. One of
1,000 small rows ended each gateway, after a column was added with a default of 600 kB.

**Cause.** Both checked the bytes too late or too early: the staged rows after all were unpacked, and the reply before its defaults were put in.

**Fix.** Staged rows are counted one by one. A read of a few rows gets only the defaults that it reads, and gives way to a scan once they pass its limit. A
lookup of keys cuts its reply where the defaults pass its room, and asks for the rest against the client's memory.

**Tests.** `LargeRowsTest.aLongDefaultIsCountedBeforeItIsPutIntoManyRows` failed before. `ShardViewTest` uses a new signature, and was not run against the old code.

**Cost.** A list of keys may take more round trips on a table with long defaults.

**Rerun.** Both finds exit 0 on real processes.
