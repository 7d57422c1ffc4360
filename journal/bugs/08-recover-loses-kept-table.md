# `cluster recover` lost tables whose deltas it said it kept

**Found by** the model tester of the operator's tools. That `--yes` made a new plan was its lead, and was confirmed by reading.

**How it showed.** The surviving member had missed an `ARCHIVE HISTORY`, or a change of engines. After the recovery every copy of the table
was fenced or rebuilding for good.

**Cause.** The recovery went back to an older state, but the engines had acted on the later one: they had dropped history and whole copies.
The plan compared only delta numbers. Nodes then deleted the only copies, which that state did not place on them.

**Fix.**

- The kept log is continued by the entries that running nodes still hold in memory, so that usually nothing is lost (`Salvage`).
- Where that is not possible, a node keeps and registers each copy that it has, and nodes that only lost entries added are let in.
- A copy that has dropped more history than the state knows is rewound from what it has, where it used to be fenced.
- If the entries do not reach back, the node that has seen most hands over its state. The recovered catalog takes from it each table's cold files,
  horizon, floor and epoch, and the marks by which it owns the cold store (`MovedHistory`). The gap may be of any size.
- The plan names the tables that are out of reach all the same, and says what else goes back.
- `--yes` refuses a plan that differs from the one shown before (`ReviewedPlan`).

**Rejected.** Taking a node's whole state would leave deltas with no label or time, so a saved write would be reported as absent. Keeping
all dropped data until every member has the entry would fill disks whenever one is down.

**What is left.** Both cases take the loss of a majority's disks, which the guarantees exclude, and the plan warns of them.

- A table that lost entries changed, and then archived past the last kept delta. Its files hold versions ended by delta numbers that are used again. We worked
  through listing them with a bound on what may be read: the late witness, backups and outside readers take files whole, and would answer with lost
  versions. They would have to be rewritten before any copy opens. They are now left unlisted and are not deleted, since the store is not claimed.
  `RecoveryTest.aTableThatLostEntriesArchivedPastTheLastKeptDeltaStaysReadable` is expected to fail.
- Every node has restarted. Then nothing says which of the store's files were recorded, and which are of moves that failed.

**Tests.** `RecoveryTest.theDeltasThatAreKeptCanBeReadThoughLostEntriesMovedTheirData` on real processes, seen to fail without the host's part.
The catalog's `RecoveryTest.whatARunningNodeStillHoldsIsNotLostWithTheMajority`, whose scenario the old code was tested to lose, and
`aNodeThatOnlyLostEntriesAddedIsLetInAgain`. `ReviewedPlanTest`. The last two were run only with the fix.
`historyThatLostEntriesArchivedIsStillFound`, for a gap of 2 MiB.

**Rerun.** `operator/recover-loses-kept-table`: exit 1 before, exit 0 after, with both its cases; delta 3 reads as before. With 1,500 lost commits of over 1 KB and an archive up to the last kept delta, the delta before reads as before.

**Cost.** A plan replays the log up to twice. A script that runs `recover`, and later `recover --yes`, must run it again if the plan has changed.
