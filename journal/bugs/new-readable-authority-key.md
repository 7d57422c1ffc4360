# `cluster refresh` accepted a `ca.key` of mode 0644

**Found by** the model tester of the operator's tools.

**Cause.** Only the secrets that a node reads were checked, and `refresh` gave its copies mode 0600 whatever the original had.

**Fix.** `refresh` and `add` first check the secrets that they pass on, and the authority's key.

**Test.** `DeploymentTest.aSecretThatOthersCanReadIsNotPassedOn`, which failed before.

**Cost.** None.
