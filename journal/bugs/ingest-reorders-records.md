# The result of `ingest` depended on where its deltas were cut

**Found by** a model tester of feeds. A delete ran before an earlier update, and cascaded to rows that had been moved away. A delete was merged with a later insert, and its cascade never ran. After a change of primary key, an older record overwrote a newer one.

**Cause.** Lines were grouped into as few COPYs as kept each key's order, as if rows were independent. And the check for a changed table left out its key.

**Fix.** `RowTies` says how one row can bear on others, and cuts statements wherever a foreign key's action could tell the difference. Lines that take numbers from a sequence keep their order. `relhastriggers` is now true only at the ends of a foreign key, since the user may not see the other table. Every delta compares all that was learnt of the table.

**Cost.** Three more catalog queries a delta. With foreign keys, a statement for each change between deletes and other records; [the manual](../../docs/ingest.md#records) has the cases.

**Test.** `FeedsTest.aDeltaOfManyRecordsHasTheEffectOfEachInTurn` and `recordsKeepTheirOrderWhenTheTableGetsAKeyAndAsTheyTakeNumbers`.
