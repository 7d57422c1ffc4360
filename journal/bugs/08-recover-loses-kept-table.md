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
- Each engine node keeps its own record of every table's cold ranges (`ArchivedRanges`). After a recovery, a copy that has dropped versions which the state expects in it is
  built again from itself and those files, as of the last delta that it shares with the catalog. That needs no running node, and it covers a table that lost entries
  changed and archived past the last kept delta. Files with versions that lost deltas ended are never listed, so no other reader sees them.
- The plan asks the engine nodes for those records, which they give from disk while they wait for the catalog (`HistoryNotes`). If the latest lacks files that the kept state lists, as after a lost rewrite,
  the recovered state takes the ranges that replaced them. A range with versions that lost deltas ended is left out, the horizon goes back to its start, and the engines take it back.
- The store is not swept until every engine node has done that, or for a day (`RewindWatch`).
- The plan names the tables that are out of reach all the same, and says what else goes back.
- `--yes` refuses a plan that differs from the one shown before (`ReviewedPlan`).

**Rejected.** Taking a node's whole state would leave deltas with no label or time, so a saved write would be reported as absent. Keeping
all dropped data until every member has the entry would fill disks whenever one is down. Listing the mixed files with a bound on what may be read: the late witness,
backups and outside readers take files whole, and would answer with lost versions. Having a node report rewritten files after the recovery: a horizon would have to go back in a running cluster.
Taking all of a node's record: a stale one would raise the horizon over files that are gone too, which the engines would otherwise take back.

**What is left.** These take the loss of a majority's disks, which the guarantees exclude, and the plan warns of them. Reads are refused, and none is wrong.

- An operator can go ahead without the engine nodes that the plan says to start. Files that lost entries rewrote are then not found.
- What lost entries truncated or purged is deleted, so no fix is possible.
- A node's record is up to half a second behind the catalog. If it is killed within that time, having dropped history, its copy does without. If all are, a rewrite of that moment is not known.

**Tests.** `RecoveryTest.theDeltasThatAreKeptCanBeReadThoughLostEntriesMovedTheirData` on real processes, seen to fail without the host's part.
The catalog's `RecoveryTest.whatARunningNodeStillHoldsIsNotLostWithTheMajority`, whose scenario the old code was tested to lose, and
`aNodeThatOnlyLostEntriesAddedIsLetInAgain`. `ReviewedPlanTest`. The last two were run only with the fix.
`historyThatLostEntriesArchivedIsStillFound`, for a gap of 2 MiB. `ReusedDeltasTest.enginesTakeBackWhatLostEntriesArchivedPastTheLastKeptDelta` on real processes, and `RewindWatchTest`,
both run only with the fix. `filesThatMixKeptAndLostDeltasAreLeftToTheEngines` now has the assertion of the test that was expected to fail. Its old assertions stand in
`thePlanNamesATableThatLostEntriesChangedAndTruncatedPastTheLastKeptDelta`, for the case that is still lost. The simulation's check that a settled node keeps no stage or fence under `host/`
excepts `archived/TABLE`, which is meant to stay for as long as its table.
`coldFilesThatLostEntriesRewroteAreFoundThoughEveryNodeHasRestarted` was expected to fail. It keeps its assertion, and now has two engine nodes that wait for the catalog, since it had none to ask.
It failed with the notes ignored. Three cases of `RetentionTest` were run only with the fix.

**Rerun.** `operator/recover-loses-kept-table`: exit 1 before, exit 0 after, with both its cases; delta 3 reads as before. With 1,500 lost commits of over 1 KB and an archive up to the last kept delta, the delta before reads as before.
With 60,000 rows, three lost writes, a lost column and two lost archives, four engines give every kept delta as before, whether or not the nodes kept running. Before the fix the copies were fenced.
With seven archives kept, an eighth and the join of all lost, and every node stopped, reads got XX001 before. Four engines now give every kept delta, also if the eighth holds a lost delta.

**Cost.** Each engine node writes a file when a table's cold ranges change, and at its start. After a recovery it waits for the cold store if it needs it. A plan replays the log up to twice, and with `--dir` starts the engine nodes of a cluster that has cold files. A script that runs `recover`, and later `recover --yes`, must run it again if the plan has changed.
