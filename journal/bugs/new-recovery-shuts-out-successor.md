# A recovery did not let in a node that had taken a removed node's port

**Found by** the model tester of recovery. Lost entries ran `cluster remove row-1` and then `cluster add row`, which gave row-3 the port of row-1. After `cluster recover`,
row-3 was no member, `cluster up` failed for good, and no command could admit it.

**Cause.** row-1 was a member again, and `Nodes.readmit` skipped a node whose address a member had.

**Fix.** The node in `cluster.yaml` gets the address. The other keeps none, so it is down, and nothing meant for it reaches its successor. `cluster remove` takes it out as before.

**Tests.** The catalog's `RecoveryTest.aNodeThatTookTheAddressOfOneWhoseRemovalIsLostIsLetInAgain`, seen to fail, and `NettyNetworkTest.aNodeWithNoAddressIsUnreachable`.

**Rerun.** The find exits 0.

**Cost.** None.
