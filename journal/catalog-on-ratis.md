# The catalog on Ratis

Figures come from three members and two nodes on loopback, on a 32-core machine that other builds
and benchmarks kept at a load of 25 to 200. They rank; they do not promise.

## Our own transport

Ratis's gRPC transport would have meant a second port, a second credential and a second TLS set-up
for each member. Its `RpcType` and `ServerFactory` need four calls, so `NetworkRpc` carries them over
`Network`. gRPC was not tried here. The price is an appender ([now our own](commit-round-trip.md)) which has one request in
flight for each follower and cannot send a heartbeat beside a slow sync.

We turned off Ratis's commit-index log entries. From its source, they add a synced entry after every
commit, and its guard against empty voters needs only some committed index, which our first snapshot
gives.

## Failover

A writer and a reader ran while the leader was killed or paused in turn. Longest read stall:

| Election timeout | Killed: median, worst | Paused: median, worst | Trials |
| --- | --- | --- | --- |
| 450 to 700 ms | 1.46 s, 5.65 s | 1.56 s, 1.81 s | 17 |
| 350 to 600 ms, with the two fixes below | 0.90 s, 1.34 s | 1.08 s, 1.63 s | 27 |

Writes stalled within 0.1 s of the same. A run between these two, during which the machine ran out
of memory and froze all three members for seconds at a time, had stalls of 20 s and is left out.

The logs showed two faults:

- **A five-second freeze.** A leader that woke from a pause logged "Failed to step down" exactly 5 s
  later and answered nothing meanwhile, so when the new leader was killed nobody could be elected.
  From the source, `stepDown` holds the server's monitor while it waits for the appenders, and an
  appender that hears of a later term needs that monitor. `Appender` ends the wait. The message did
  not appear again.
- **A loser that held up the winner.** A candidate answers a vote request only after its own election
  has ended, and that was waiting for the paused member: 0.5 s between the winner's pre-vote and its
  election. `NetworkRpc` now fails the requests of an election that has been overtaken.

We had guessed that a follower notices a silent leader after one timeout. Ratis sleeps a whole
timeout between looks, so it takes one to two, and the timeouts had to come down.

To see whether they came down too far, three members, the clients and nine JVMs that did nothing but
allocate were pinned to two cores for 90 s. The leader never changed, and reads stalled 0.64 s at most.

## The barrier is too slow for the target

| Median, p99 in ms | Machine nearly quiet | Machine overloaded |
| --- | --- | --- |
| One command at a time | 1.9, 3.2 | 12, 45 |
| One read at a time | 1.5, 2.5 | 10, 31 |
| 64 readers sharing barriers | 3.2, 4.7 (20,000 a second) | |
| 64 writers, open and commit | 13, 40 (4,400 commits a second) | |
| Another node has the state, after the writer's acknowledgement | 0.01, 0.19 | 0.05, 3.8 |

A bare round trip took under 0.2 ms and a sync 0.1 to 0.3 ms. A barrier passes through about a dozen
threads, which under overload spent two to three times as long waiting for a core as running. Even
when quiet, a read p99 of 2 ms needs the majority probe. `Freshness` is where it goes.

## Entries that change nothing make no state

If barriers moved the state's index, each would wake every node's poll. So barriers and refusals
return the same state and stay out of the feed. That also lets followers do without the history: only
a label can make the rules consult it, and an entry that took effect had a free label.

## Pending changes

PCollections' vector is a tree, and key lookups search and slice a shard's pending changes.
`ChangeList` shares one array between versions instead. We did not measure the two against each other.
