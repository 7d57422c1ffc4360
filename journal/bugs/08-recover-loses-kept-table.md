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
- The plan names the tables that a node has seen archived, truncated or purged, and says what else goes back.
- `--yes` refuses a plan that differs from the one shown before (`ReviewedPlan`).

**Rejected.** Taking a node's whole state would leave deltas with no label or time, so a saved write would be reported as absent. Keeping
all dropped data until every member has the entry would fill disks whenever one is down.

**What is left.** If no running node can bridge the gap, history that lost entries archived is not readable, and a table archived past the last kept
delta is not readable at all. The plan says so beforehand. It takes the loss of a majority's disks, which the guarantees exclude.

**Tests.** `RecoveryTest.theDeltasThatAreKeptCanBeReadThoughLostEntriesMovedTheirData` on real processes, seen to fail without the host's part.
The catalog's `RecoveryTest.whatARunningNodeStillHoldsIsNotLostWithTheMajority`, whose scenario the old code was tested to lose, and
`aNodeThatOnlyLostEntriesAddedIsLetInAgain`. `ReviewedPlanTest`. The last two were run only with the fix.

**Rerun.** `operator/recover-loses-kept-table`: exit 1 before, exit 0 after, with both its cases; delta 3 reads as before.

**Cost.** A plan replays the log up to twice. A script that runs `recover`, and later `recover --yes`, must run it again if the plan has changed.
