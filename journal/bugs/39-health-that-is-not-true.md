# `/ready` and `sys.nodes` called a node up that could not serve

**Found by** the model testers of the design and of the operator's tools.

**How it showed.** A catalog member at its start gate was ready and up, so the manual's rolling restart went on to the next and stopped the cluster.
A gateway was ready and up while it drained and refused connections.

**Cause.** A member's process joined the cluster as a client of the other members, and that alone made it ready. Nothing told a node's health of a drain.

**Fix.** A member is fit only if it leads, or has within 5 s confirmed to a leader all that was committed. Until it first is, it is still starting, so `cluster up`
waits too. An unfit member or a draining gateway gives 503 and is `down` in `sys.nodes`, with the reason.

**A slip on the way.** A node that did not answer the new request was at first called down, which broke a simulation whose nodes have no health to ask.

**Tests.** `ReplicationTest.aMemberIsFitOnlyWhileTheCatalogCanCountOnIt`, `HealthTest`, and in `RestartsTest` the stopping gateway's state and a rolling
restart of all three members. They were run only with the fix; the finds showed the failures.

**Rerun.** `review/ready-before-the-gate`, `operator/member-at-gate-reported-up` and `operator/ready-while-draining`: exit 1 before, exit 0 after.

**Cost.** One more request for each gateway and member in `sys.nodes`.
