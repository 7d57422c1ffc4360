# A `cluster remove` that failed left a cluster that `up` could not start

**Found by** the model tester of the operator's tools.

**How it showed.** After an interrupted `add catalog` and `cluster down`, `remove catalog-2` failed for want of a leader. `up` then waited for that member, which had no seat.

**Cause.** `remove` deleted the mark of the unfinished addition before it asked the catalog.

**Fix.** It holds the mark's lock while it works, and the mark goes when the node is struck from `cluster.yaml`.

**Test.** `RosterTest.aRemovalThatFailsLeavesAnAdditionUnfinished`, seen to fail first. **Rerun.** The find exits 0. **Cost.** None.
