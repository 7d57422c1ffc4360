# A cut link, a slow leader, and a name used twice

## One cut link

With only the link between the leader's machine and a gateway's cut, that gateway served nothing and its machine's engines
stopped applying. Four things go to the leader: commands, the feed, searches of the history, and the probe that confirms
it. A fifth comes from it: the supervisor's polls, whose failure rolls a gateway's writes back and stops releases.

| Option | Why not |
| --- | --- |
| Followers serve the feed and pass commands on | Covers two of the five. The probe needs the leader's own answer |
| The leader hands over when a node cannot reach it | Any one node could then move the lead, and two cuts would move it for ever |
| **A `Network` that calls a silent address through a member** | Chosen (`Detours`). No caller changed, and no proof either: a forwarded probe is still answered after it was sent |

A failed call starts a look: an echo straight to the address, and if that fails one through each member. A healthy call
pays one lookup in an empty map. Rows never go this way, since a member must not carry a bulk write.

We feared that detours would blunt the simulation, whose planted bugs in the probe need a gateway that hears only a deposed
leader. All five are still caught within the first six seeds.

## A leader with a slow disk

Ratis counts an entry only once the leader has synced it, so one slow disk stalled writes for 7 s beside two quick ones.
Timing the leader's syncs alone would not do: on a local cluster under a bulk load all three are slow, and an election
costs more syncs. `SlowDiskWatch` measures only how long the leader stays behind a majority of the others, which is the
time that a handover would save.

## A name used twice

The proxy around Ratis's appender passed `equals` on to the real one, so it did not equal itself and Ratis never removed
it. A later member of that name then seemed to have an appender already. That is fixed at the proxy. `cluster add` also
skips every name that has left, so that a recipe which says "remove the dead member" cannot remove the new one.

`votes` comes from the members' own Raft configurations, the newest winning. A flag in the catalog's state would have
been written in a second step, and so be wrong after exactly the half-finished change that it should reveal.

## A stall that was the fault test's own

`torture --case moves` failed on machines of 8 cores just after the fifth catalog member was added: every link fell silent
in the same instant. We suspected a loop of detours. It was the test's proxy. The new member's HTTP port was a removed
member's old one, which nodes still ask when they look for a leader. The proxy took "HTTP" for a frame's length, and
allocated 1.3 GB for each such connection. A histogram of its heap at that step showed 2.7 GB of byte arrays. A large
heap hid it. Nodes themselves bound a frame's length, and now the proxy does too.
