# `cluster recover --config` recovered a local cluster, and then exited 1

**Found by** the model tester of the operator's tools. `cluster remove --config` had the same last step, and a machine's own copy of `cluster.yaml` would have shown it too.

**Cause.** Both end by bringing the folders under `machines/` up to date. Beside such a file there are none, so they tried to issue certificates, and found no `ca.key`.

**Fix.** They skip that step where there is neither such a folder nor the key.

**Test.** `DeploymentTest.aRecoveryOrARemovalWritesMachinesFoldersOnlyInTheOperatorsOwn`, run only with the fix.

**Rerun.** `cluster recover --config --yes` on a local cluster's file now says "recovered" and exits 0.

**Cost.** None.
