# A node that ran on through a recovery served lost deltas

**Found by** the model tester of recovery. `row-1` holds a delta 3 that is lost, keeps running, and cannot reach the members. After `cluster recover --config` a new delta 3 commits.
Lookups and scans on the row engine gave the lost rows, and so did a lookup with `engine = auto`.

**Cause.** Only a node's own poll of the catalog ends its run. Requests named deltas by number alone, and a gateway tries a node that is marked down if it answers.

**Fix.** Every request between runs names the last recovery that its sender started after (`NettyNetwork.enter`, `Lineage.era`), and a node of another refuses it as unreachable. That covers
stages, seals and rebuilds from peers, and an old gateway's reads. Calls to and about the catalog name none, as a recovery must ask the old runs.

**Tests.** `NettyNetworkTest.aCallWithinOneEraIsNotAnsweredInAnother`, and the eras in the catalog's `RecoveryTest.nodesCanTellASecondRecoveryFromAFolderThatWasCopiedBeforeTheFirst`. Both were run only with the fix.
The wiring is shown only by the find, which needs a firewall.

**Rerun.** The find exits 0.

**Cost.** One byte in each request, and seven after a recovery.
