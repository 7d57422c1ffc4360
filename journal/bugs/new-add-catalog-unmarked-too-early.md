# `cluster add catalog` counted as finished before its last wait, and `up` ignored half-added nodes

**Found by** the model tester of the operator's tools, reading the fix for [a rerun of `add`](new-add-rerun-adds-second-node.md).

**How it showed.** With `add catalog` killed once the new member had its seat, `up` said that all nodes serve, without waiting for that one or naming it.
A kill between the vote and the end of the last wait would have had a rerun add a second member. That window is short, and one try on real processes missed it.

**Cause.** The mark went when the member got its vote. `up` left out every marked node, though most will serve.

**Fix.** The last wait is a step of `Roster.add`, for every role. `up` names each marked node, waits for those that have been let in, and counts only those.

**Tests.** In `InterruptedCommandsTest`: `aRerunOfAddFinishesANodeThatHadAlreadyStarted`, `aRerunOfAddFinishesANodeThatHadFailedToStart`, which covers the
half of the earlier fix that had no test, and `upNamesHalfAddedNodesAndWaitsOnlyForThoseThatWereLetIn`. They use the new signatures, so they were not run against the old code.

**Rerun.** After the same kill, `up` names the member and the rerun finishes it. **Cost.** None.
