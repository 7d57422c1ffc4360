# Gateways that were all cut off served what a newer gateway had revoked

**Found by** a model reviewer, in the manual, which listed it as a limit.

**Cause.** They asked only the gateways that they knew.

**Fix.** They first catch up from every engine node that answers, since the quickest may have lost the catalog too. [What is left](../catalog-limits.md) needs all of those to be cut off.

**Test.** `NoMajorityTest.gatewaysThatAreAllCutOff...` and `oneEngineNodeThatFollowsTheCatalogIsEnoughForThat`.

**Cost.** A read without a majority sends a message to each engine node, and the first after one falls silent waits a second.
