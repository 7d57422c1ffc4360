# Reading old deltas while the catalog has no majority

The guarantees said that a gateway without a majority loses its writes and its reads of the latest delta. A trial showed that it lost every read, since each statement began with a probe.

The rows at a delta never change. But `REVOKE` promises that the next statement is refused, and history that was truncated must be refused outright. A gateway cannot tell a catalog that is down
from one that goes on without it.

| Option | Why not |
| --- | --- |
| Go by the gateway's last state | A gateway that is cut off would serve revoked users and truncated history without end |
| The same, for superusers only | Truncated history would still be served |
| A lease that each `REVOKE` waits out | Reads would stop when it ran out |
| Count members at their gates, by what their disks say | A disk may be old, and it does not help when two of three are dead |
| Acknowledge such changes only once most nodes have them, and ask most nodes | Safe, and it outlasts a dead gateway. But `REVOKE` would fail with half the nodes down, and every kind of change would have to be classed |
| **Ask every other gateway** | Chosen. Gateways already wait for their own state before they answer, so nothing changes while the catalog is well |

The cost is that one dead gateway ends it, as when a lost machine had both a member and a gateway.

The same proof would cover the latest delta if gateways also told of their small commits. We left that: a gateway added during a partition is unknown to the others, which would then be a stale read and not merely a late refusal.

On real processes with two of three members dead, the first read took 0.9 s. Prepared point reads through JDBC then took 3 to 8 ms each on four busy cores, as they take the general path.

## With a dead gateway

We tried passing over a silent gateway when every engine node answers. The read then succeeded with a gateway and two members dead, but a dropped view was served too.
`NoMajorityTest.aGatewayThatDiedWithTheMajorityMayHaveAcknowledgedWhatNobodyElseKnows` is that run: those three are cut off, acknowledge the drop, and die. Nobody who is left can tell it from a run without the drop,
so no change to the reader alone can be right.

The writer would have to wait, for every gateway or else for engine nodes that the reader is sure to ask. Then a `REVOKE` gets no answer while those are down, which the guarantees do not allow.
And engine nodes that were added during the partition could make up that number unknown to the reader. So the refusal stays.
