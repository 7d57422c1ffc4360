# One paused node stalled a DELETE for over 4 s

**Found by** the model tester of the write path.

**How it showed.** In a shared write, a DELETE by key took 4.6 s while the shard's first holder was paused.

**Cause.** Its count asked the holders one at a time, each with a timeout of 5 s. Filling in omitted columns and settling them did
the same.

**Fix.** All three use `Hedging`: the next node is asked after half a second or so, and one that owes an answer is asked last.

**Test.** `SilentNodesTest.onePausedHolderHoldsUpNoRead...`, seen to fail first. It does not cover the settlement. The find passes
on real processes.

**Cost.** A slow node's work may be done twice.
