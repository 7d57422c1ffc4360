# `ARCHIVE HISTORY` of long rows is refused on a small node (open)

**Found by** the model tester of the operator's tools.

**How it showed.** A 7 MB row was edited in each of 19 deltas of unlike sizes, and the column and analytic nodes had 400 MB. Every `ARCHIVE HISTORY` got 53200, though backups and queries worked. Nothing is lost.

**Cause.** Since [a scan's runs are counted](new-changes-ends-analytic-node.md), a move must fit them in the turns for cold history and the budget: 86 MB there, against 148 for a query.

**Not taken.** Asking the large row node instead, since the other family must still confirm the files. Lending a move the queries' turns, since a slow cold store would then hold up
every scan, and only the threshold would move. A cure needs merges that do not hold a long row of each run.

**Test.** `RunningScanTest.aMoveOfHistoryHasRoomForWhatAQueryHas` is expected to fail.
