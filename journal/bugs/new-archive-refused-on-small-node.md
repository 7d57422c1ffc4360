# `ARCHIVE HISTORY` of long rows was refused on a small node

**Found by** the model tester of the operator's tools.

**How it showed.** A 7 MB row was edited in each of 19 deltas of unlike sizes, and the column and analytic nodes had 400 MB. Every `ARCHIVE HISTORY` got 53200, though backups and queries worked. Nothing was lost.

**Cause.** Since [a scan's runs are counted](new-changes-ends-analytic-node.md), a move had to fit them in the turns for cold history and the budget: 86 MB there, against 148 for a query.
A query of archived history had the same lack.

**Fix.** Such a scan, once it has all its own turns and half of the budget, borrows spare turns of queries, until it has the room that a query has. It never waits for them, and never gets them all.

**Not taken.** Asking the large row node instead, since the other family must still confirm the files. Drawing on the node's other memory, which could fill its heap beside a large query.
A shard that is too much for a query is still too much for a move: a merge holds a long row of each run.

**Test.** `RunningScanTest.aMoveOfHistoryHasRoomForWhatAQueryHas`, which had been expected to fail. The two tests after it were not run on the old code.

**Rerun.** The find exits 0.

**Cost.** While such a move runs, queries have fewer turns. One that needs more than are left waits for the move, and so for the cold store.
