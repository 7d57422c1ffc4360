# Replacing a dead catalog member without an operator

With a dead voter, one restart among three members stopped the cluster until `cluster recover`, and five were one failure nearer to that.

| Option | Why not |
| --- | --- |
| Add the spare and remove the dead member, as the commands do | A removed name never returns. A machine that was only rebooting would come back to a node that exits for ever, so the wait would have to be long, and `cluster.yaml` would go stale |
| The spare follows the log without a vote | It is then one more copy that must erase purged rows, one more appender for the leader, and a state of Ratis that we have not tested. Copying the state at the gate takes a moment |
| The spare stays outside the cluster until it is needed | Nobody would see that it has died |
| **The spare is a listed member at its gate, and changes places with the dead one** | Chosen. A false alarm costs one copy of the state, so the wait can be the 10 s that copies get |

The leader marks the dead member as a spare before the change of voters, and unmarks the spare after it. So a leader that takes over halfway has one rule: a voter is no spare.

We meant to exchange live members too, to even out the zones. But a member that drops its log is one more empty disk in the voters that an old disk remembers. With
three members, that and one old disk would let the third start from before the exchange. A dead member never acknowledges the change, so a majority of the others has it. The
leader therefore only declines a spare that would make the zones uneven.

The first test with a member that was only cut off failed: Ratis closes itself when it hears that it has no vote, and we took that for a removal. The member now first asks whether it is a spare.

On real processes, with five members and a spare on four cores: the leader was killed and writes were back in 0.7 s; its successor was restarted, which cost at most another election; and the spare had its vote within 13 s.
