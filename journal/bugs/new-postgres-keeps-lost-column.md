# After a recovery, PostgreSQL stored a new column in a lost column's type

**Found by** the model tester of recovery. Lost entries add `x INT` and make a large write, and all nodes die while `postgres-1` applies it. After `cluster recover`, add `y BIGINT` and write 5000000001.
The `postgres` engine gave 705032705 for a third of the rows.

**Cause.** A store adds a column in a transaction of its own, before the apply. Such a copy had no lost delta, so it was not rewound, and the new column had the lost one's id.
A store that had been made for a lost table, and had applied nothing, was kept in the same way.

**Fix.** A copy names the columns that it has typed (`Copy.typedColumns`). After a recovery it is built again from itself if the table did not have them all at its delta. One that has applied nothing is dropped.

**Failed attempt.** The new method of `Store` had a default, and the store's wrapper did not pass it on. Only the find showed that. It now has none.

**Tests.** `LostDeltasTest.aCopyThatALostDeltaHadOnlyBegunToShapeIsMadeAgain`, seen to fail in both cases, and `PostgresContractTest.aCopyNamesTheColumnThatAnUnfinishedApplyHasAdded`.

**Rerun.** The find exits 0, for a lost column and for a lost table.

**Cost.** None.
