# A busy engine node fell ever further behind on a table that was altered often

**Found by** CI: `RandomFaultsTest`'s `real-engines` case, seed 805375095, waited 120 s for `postgres-1`, which stayed `catching_up`. The output was cut before that node's log.

**How it showed.** The seed passed four times here, at half or less of CI's rate of deltas. With the PostgreSQL server held to half a core from its `KILL` on, it failed at the same step with the same words.
Nothing was stuck or wrong. The node's lag grew without bound, to 1,670 deltas, and the 64 copies of the one table whose columns the test changes were furthest behind.
That CI met the same state is an inference.

**Cause.** There were two.

1. A copy applied its small changes in groups, and a group ended where the table's schema changed. Each group then waited for a turn behind every other copy. Other tables' groups grow as
   the turns get rarer, but this table's could not: it advanced by one `ALTER TABLE` a turn.
2. The test asked for a moment at which all nine nodes were within 300 ms of the last delta, while writers ran as fast as they could. An engine is allowed to be slower than the writers.
   Even without the first cause, a server on half a core stays a few seconds behind, and `sys.nodes` rightly says so.

**Fix.** A group spans schemas, and its parts are applied in one turn (`SmallChanges.applyBySchema`).

The wait between blows is replaced by `Auditor.awaitHealedThoughSlow`, with the same 120 s for all of it. Under the whole load no node may be down, every copy must serve, and every copy must then
apply all that was committed by then. Only after that do the writers rest, until every node is `up`. The seed, the blows, the clients and the checker are unchanged.

**Wrong guess.** That the test alone was at fault. With only the new wait, the slowed run failed again, and showed the first cause. Calling a node `up` while it is seconds behind was rejected, since `status` would then mislead.

**Test.** `SmallCommitsTest.aBusyNodeKeepsUpWithATableThatIsAlteredMoreOftenThanItsTurnsCome`, which failed before.

**Cost.** One copy's turn may now hold up to 256 applies, within the same limits on bytes.

**Left.** `CatchUp` still takes a turn for each schema. Its work is fixed when it begins.

**Rerun.** The same seed passed with the server on half a core. After the `SET_BACK`, the node made up 450 deltas in 25 s.
