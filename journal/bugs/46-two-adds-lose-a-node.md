# Two `cluster add` at once lost a node from `cluster.yaml`

**Found by** the model tester of the operator's tools.

**Cause.** The name, the ports and the new file were all worked out with no lock.

**Fix.** Every change of `cluster.yaml`, `env` and the machines' folders holds the folder's lock (`Roster`). `remove` also finds a member that the file lacks.
An `add` that the catalog refuses takes its entry out again. One that was interrupted leaves a mark, by which the next finishes the same node.

**Not taken.** Holding the lock for a whole `add`: that of a catalog member waits for minutes, until someone starts it.

**Test.** `RosterTest`. It uses the new class, so it did not run against the old code.

**Rerun.** The find exits 0.

**Cost.** The files `lock` and, during an addition, `adding-NODE` in the operator's folder.
