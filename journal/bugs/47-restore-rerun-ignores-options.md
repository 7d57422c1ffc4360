# A rerun of `restore` ignored `--port` and `--nodes`

**Found by** the model tester of the operator's tools.

**Cause.** Any `cluster.yaml` in the folder won over the options.

**Fix.** If the first try cannot have formed the cluster, its nodes are stopped and the file gets the new ones. Otherwise the command refuses.
With `--config` it refuses those options. A taken port now fails the first try at once, with that node's log.

**Test.** `InterruptedCommandsTest.aRerunOfARestoreHasTheShapeThatItAsksFor`, which failed before.

**Rerun.** The find exits 0.

**Cost.** The folders of nodes that only the first try had stay behind.
