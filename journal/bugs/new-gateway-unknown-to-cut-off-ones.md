# Gateways that were all cut off served what a newer gateway had revoked

**Found by** a model reviewer, in the manual, which listed it as a limit.

**Cause.** They asked only the gateways that they knew.

**Fix.** They first catch up from an engine node. [What is left](../catalog-limits.md) needs that node to be cut off too.

**Test.** `NoMajorityTest.gatewaysThatAreAllCutOff...`.

**Cost.** One more round trip for a read without a majority.
