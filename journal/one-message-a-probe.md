# One message for a probe

## The problem

On four machines a read cost 340 µs of CPU: 210 in the gateways' loops and 70 in the members'. Beacons served only where the leader and a majority
shared the gateway's machine, which no real cluster has. Everywhere else a probe went to two members over TLS, even to one on its own machine.
A message costs about 20 µs at each end, so the count is what matters.

## Options

Messages for one probe with three members, requests and replies together. They are counted, not timed.

| | Beside the leader | Beside a follower | Beside no member | Members woken |
| --- | --: | --: | --: | --: |
| Before | 4 | 4 | 4 | 2 |
| Only a follower's beacon answers | 4 | 2 | 4 | 1 or 2 |
| **Any near beacon answers** | **2** | **2** | 4 | 1 beside a member |
| Votes travel with lookups | 2, or 0 on a miss | 2, or 0 on a miss | 2 or 4 | 0 |

The last was [built later](votes-with-lookups.md). It needs a memory node beside a member, saves most only when the cache misses, and adds a field to every lookup.

## The choice

A beacon's words become an ordinary answer in the probe's tally (`Beacons.Witness`), so there is no new proof. The leader's beacon lacked only the index of its state,
which took a spare word. A member of format 4 leaves that word zero, and is asked by message while it leads.

- The words are written in the order read index, state index, entry, and read in the other. With the state index first, a statement could switch to a previewed commit
  that a lookup on another gateway would then miss. With the entry first, the anchor of a quiet majority could pair an entry with an older state.
- Beacons are read before the message leaves. The proof then names an older state, which the feed is more likely to have brought.
- Where beacons alone make the majority, probes stay messages. They are rare there, and are all that tells a gateway that it is cut off.
- A member that restarts has a new beacon, whose name only its reply gives. So all are asked once a second.

Each probe used to work out its quorum and beacons anew, with two tallies, a map and three streams. That now happens only when all were asked, or the leader or voters have changed.

`BeaconModelTest` has both new kinds of read, with nine planted bugs between them. `OneBeaconTest` counts the messages against real members.
`isochron.sharingNodes` lets the fault test run with only one member's beacon, or with no shared memory at all.

The model's first run had a counterexample that was its own fault: a deposed leader applied a later leader's entry without hearing of its term.
With two beacons that had never mattered, since the index is read before both terms.

## Left

A gateway on a machine with no member still sends two requests.
