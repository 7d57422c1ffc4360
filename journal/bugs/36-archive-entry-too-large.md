# A large step of ARCHIVE HISTORY could never be recorded

**Found by** the model tester of history. One delta ended 4.8 GB of versions with long keys, and the list of their files was over the 3 MiB of a log entry.

**Cause.** One entry listed all of a step's files, and a step cannot split a delta. Halving the step did not help there.

**Fix.** A long list goes in parts of under 1 MiB, and the last gives them effect (`ArchivePart`). The parts of a move that dies go with its epoch.
A file's record keeps at most 64 bytes of its first and last key.

**Tests.** `ArchiverTest.aDeltaThatReplacesThreeBillionRowsIsRecordedInEntriesThatTheLogTakes` and
`RetentionTest.aMoveInPartsTakesEffectWithItsLastAndMixesWithNoOther`. They use the new entry, so they were not run against the old code.

**Cost.** Where keys share their first 64 bytes, a cold lookup reads the index of each of the shard's files. Format 2 has a new entry and a new field.

**Rerun.** The find exits 0. Its shorter records now fit in one entry, so only the tests reach the parts.
