# The last gateway could be removed

**Found by** the model tester of the operator's tools, by interrupting one `cluster remove` and running another.

**Cause.** The command counted gateways in `cluster.yaml`, which still listed the one that was leaving.

**Fix.** The catalog refuses to retire the last gateway that is not leaving. The interrupted removal also left a name in the file that
made every later `cluster up` fail, so `up` strikes a node that the catalog says has left.

**Tests.** `TablesTest.theLastGatewayThatIsNotLeavingStays` and `InterruptedCommandsTest.upLeavesOutTheNodesThatWentOnLeavingAfterRemoveWasCutOff`; both failed before.

**Rerun.** The find exits 0.

**Cost.** None.
