# A restore that was cut off as it formed the cluster could be neither rerun nor started

**Found by** the model tester of the operator's tools.

**Cause.** The folder said "unformed" until the command had seen a leader, and nothing told that cluster from a stranger's.

**Fix.** Just before it forms the cluster, `restore` notes its id and the backup's (`Formation`). A rerun that meets that very cluster, with no delta
since, goes on waiting for it, with `--config` too. `cluster up` asks the members, and starts the cluster if it was formed.
Two restores from one folder at once could each clear the other's files, so the second is now refused.

**Tests.** `InterruptedCommandsTest.aRestoreThatWasCutOff...` and `upStartsTheClusterThatARestoreHadFormedAndNoOther`; both failed before.

**Rerun.** The find exits 0.

**Cost.** The files `restore-lock` and, for a while, `forming` in the cluster's folder.
