# `cluster up` waited for a member whose addition had been interrupted

**Found by** the model tester of the operator's tools, on the fix of bug 46.

**How it showed.** After an interrupted `add catalog` and a stop, `up` waited for the new member. With few cores it started no other node meanwhile.

**Cause.** It waited for every node of `cluster.yaml`, and that one cannot serve until `add` is run again.

**Fix.** It starts a node that is marked as being added, and does not wait for it.

**Test.** What is now `InterruptedCommandsTest.upNamesHalfAddedNodesAndWaitsOnlyForThoseThatWereLetIn`, which hung before. The find exits 0. **Cost.** None.
