# Starting a catalog member on a disk that may lie

Raft assumes that a member remembers its votes and its log. One that is wiped or restored from a
backup does not, and Ratis has no hook on voting. `docs/start-gate.md` has the gate and the argument for
it. This is how it came to have that shape.

## One image for everything

Copying a running member's files would race with its log rolling and purging. So a member exports a
`RaftImage` from memory, and a stopped one reads the same from its disk, as far as the checksums
hold. Every start writes a fresh folder from an image. Torn tails, flipped bits, a lost rename, a
wipe and an old backup then all look alike: a shorter log. Ratis never opens anything that we did not
just write. The price is rewriting up to 10,000 entries at each start.

Bootstrap and recovery fell out of this. Each gives one member a snapshot that no leader made, and
the others copy it because it is the best log. There is no formatting step that could run twice.

## Shortening the wait

Waiting for every voter means that with one of five dead, no other can restart. Asking a majority is
not enough: the silent member may be a paused candidate that holds our forgotten vote. Asking a leader
for its log has the same hole, since that candidate could still win with the vote of a member that lags.

What closes it is a new entry. Once a barrier logged after our restart is on a majority, that
majority refuses every request made before it, so the forgotten vote is worthless. We need no list of
who might hold one, and the barrier commits under whatever the configuration is by then. With three
members this changes nothing, since a majority without us is everyone else.

## Two empty disks

The gate as first designed would let two wiped members copy the third and carry on, although they may
have committed without it. We refuse when members known to be empty could have made a majority, and
leave it to `recover`, which asks the nodes what they have seen. A damaged log does not count as
empty: after a power loss on all members, torn tails are normal and look the same.

## Listeners

We meant to add a member as a listener and then promote it. A newcomer has already copied the leader's
state at its gate, and Ratis catches a new peer up without a vote before it logs the change. A listener
would only have added a state for a failed change to stop in, so we did not use it.

## What the tests showed

- With the gate weakened to a majority of replies, the wiped and the rolled-back case both failed: the
  catalog elected a leader that was behind a node. With the barrier replaced by the leader's word, the
  simulated and the real test of a deposed leader both failed.
- In that first trial the node went on answering from a state that the catalog no longer had. Now it
  sends its state's stamp with each poll and checks each barrier against what it has seen, and stops if
  they disagree.
- Ratis refuses to start a member that its initial group does not name, so the group is now empty and
  the voters come from the stored configuration.
- Real processes, in groups of three and of five, went through 148 random faults in five runs (kills, pauses,
  wipes, old backups, and a kill of all at once), about half of them with another member paused. No
  acknowledged delta was lost, no number was used twice and no read was stale. Power loss was not tried.

## A leader that never steps down

On two cores, the fault test's seed 398978872 killed both followers at once, and the catalog never came back. It did so in two runs of
three. The survivor still said that it led, so each of the others asked it for a barrier, which it could not commit without them.

We had assumed that a leader without a majority steps down within an election timeout. Ratis checks that only when its queue of events
has been empty for a whole timeout, and each entry that it appends is an event. Clients' retries kept it busy, the more easily since slow
cores had stretched the timeout. Nothing else rests on its stepping down: freshness comes from the probe.

We first suspected elections that starved for a core. The logs of a replay showed the truth at once. A member now skips the barrier when the
leader has no majority apart from the members at their gates. Falling back after the barrier timed out would also have worked, ten seconds later.
`GateTest` has the case, and failed before.

## Lost deltas in the engines

A recovery uses the numbers of lost deltas again. An engine node checked only that its delta was one
that the catalog knew, so one that came back after the number had been reused served the lost rows.
Stopping such a node, or rebuilding it from a peer, fails when every copy holds the lost delta. But a
copy has its own history, so it rebuilds itself as of the last delta that was kept. The catalog lists
its recoveries, and each node records how many of them it has dealt with.
