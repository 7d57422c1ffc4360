# A rebuild that outlasted the stages began again, for ever

**Found by** reading, as part of known bug D9, and then shown in the simulation.

**How it showed.** A table with `retain_history = '5 deltas'` took steady writes while a wiped copy was rebuilt, each try taking four minutes. After two, its stages were
released without it. The finished copy was then below the floor, and was rebuilt again: three times in ten minutes, with no end in sight. On real processes, a wiped node that was
paused 85% of the time began 93 rebuilds of its 64 copies in 130 s, and caught up once.

**Cause.** Since B9, such a copy catches up from a peer's changes, so it heals if the table keeps its history. But the rebuild's hold on history ended with its scan, and the catch-up
went by the floor, not by what is still stored.

**Fix.** A copy that needs a peer holds the history from its own delta on until it is level, or a step fails. The catch-up goes by what is stored.

**Test.** `RisingFloorTest.rebuildsThatOutlastBothTheStagesAndTheRetainedHistoryComeToAnEnd`, seen to fail first.

**Rerun.** Only partly better. The paused node began 83 rebuilds and caught up 121 times; in a run beside other work it began 128, at most three for one copy. Neither run was followed
until it was level. The likely causes of the repeats, not confirmed: history that was gone before the hold was taken, and that a node which is marked down holds nothing.

**Cost.** Expired versions of a table stay stored until its rebuilt copies have caught up.
