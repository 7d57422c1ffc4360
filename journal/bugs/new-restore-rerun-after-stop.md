# An interrupted restore could not be rerun once its nodes had stopped too

**Found by** the model tester of the operator's tools, on the fix of bug 47.

**How it showed.** Every rerun failed with "does not answer operator.members yet", and stopped the nodes again.

**Cause.** The rerun asked the catalog once, before its restarted members had elected a leader.

**Fix.** It waits for the catalog as for any other node (`RetryingCalls.awaitCatalog`).

**Test.** `InterruptedCommandsTest.aRerunFinishesARestoreWhoseNodesHaveStoppedToo`, seen to fail first. The find exits 0. **Cost.** None.
