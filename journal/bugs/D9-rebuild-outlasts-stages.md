# A rebuild that outlasted the stages began again, for ever

**Found by** reading, as part of known bug D9, and then shown in the simulation.

**How it showed.** A table with `retain_history = '5 deltas'` took steady writes while a wiped copy was rebuilt, each try taking four minutes. After two, its stages were
released without it. The finished copy was then below the floor, and was rebuilt again: three times in ten minutes, with no end in sight. On real processes, a wiped node that was
paused 85% of the time began 93 rebuilds of its 64 copies in 130 s, and caught up once.

**Cause.** Since B9, such a copy catches up from a peer's changes, so it heals if the table keeps its history. But the rebuild's hold on history ended with its scan, and the catch-up
went by the floor, not by what is still stored.

**Fix.** A copy that needs a peer holds the history from its own delta on until it is level, or a step fails. The catch-up goes by what is stored.

**Test.** `RisingFloorTest.rebuildsThatOutlastBothTheStagesAndTheRetainedHistoryComeToAnEnd`, seen to fail first.

**Cost.** Expired versions of a table stay stored until its rebuilt copies have caught up.

## A node that is paused

**How it showed.** With that fix the paused node still began up to three rebuilds of one copy. In the simulation, a pause of 45 s during each rebuild gave three in ten minutes.

**Cause.** An engine node that was marked down held no history, so the policy let go of it during the pause.

**Fix.** For five minutes, such a node holds what it last said that it did. Waiting for its answer, as for a gateway's, would have let any dead engine keep all tables' history.

**Test.** The same test, with the pause, seen to fail first.

**Rerun.** A wiped node, paused for 15 s of every 18 under steady writes, rebuilt each of its 64 copies once and came level. That script was not run on the old code, and its rebuilds did not outlast the stages.

**What is left.** A copy is rebuilt once more if the history after its shard's last released change had gone before the first rebuild began. The hold keeps that from recurring.
`RisingFloorTest.aShardThatLayStillWhileItsHistoryExpiredIsRebuiltOnlyOnce` is expected to fail. A cure would remember up to which delta the shard was unchanged, and catch up from there. It was not tried:
the bug costs only time, and a mistake in the cure would skip a change.
