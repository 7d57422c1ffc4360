# A proof of freshness that waits for nobody

## The problem

Inside a large write, reads had a p99 of 3.5 to 9.7 ms on a calm machine of 32 cores, against a goal of 2. We knew that a commit stopped them for 5 to 10 ms, and
[had blamed](tracing-slow-reads.md) the replay's cold code. With a cache of rows in the gateway, the proof would be all that most reads wait for.

## The trace

Every apply and replay of an entry was timed, in wall time and CPU time, and so was every proof and lookup of over 1 ms. The default cluster ran on 8 cores, with
five deltas of 2.5 million rows under 5,000 reads a second. **Of the waits of over 2 ms, 816 were for a proof and 244 for a lookup.**

| Where a proof waited | How long | Why |
| --- | --- | --- |
| Each entry that opened or closed a stream, sixteen a write | Up to 8 ms, twice a write | No read needs these. But the leader answered a probe only once it had applied its commit index, and its apply waited for a core |
| The entries that opened a write | 1 to 3 ms each | A lock is part of a table, so it counted as a change. So did a release |
| The commit | 6 to 23 ms | The leader's apply took 1 to 2 ms, and then a gateway's replay took 1 to 19 |

Cold code was the smaller part: a replay used 0.8 to 3 ms of CPU. The rest was waiting for a core, since the same entry had just started the applies of eight engine nodes.
So warming the code, which we had meant to do, would not have been enough.

## What was built

| Change | Removes |
| --- | --- |
| The leader answers with what it has published, and not with its commit index | Every wait for the leader's apply |
| Locks, releases and moves are no change to a read | The waits at a write's start and after its end |
| Previews: gateways and memory nodes replay a large commit before the leader publishes it | The wait for the replay, and for the feed |
| Beacons: members on the gateway's machine are read through shared memory | All messages and threads of a proof, there |
| A probe leaves with its read | The timer, of up to 250 µs, and the hand-over between loops at light loads |

With the first four, the same trace had **one** proof of over 2 ms. The first three were not measured apart.

Answering from the published state opened a hole that the commit index had covered. A leader that is deposed while it holds a poll goes on to apply entries as a follower,
perhaps before its successor has. It would have told a gateway of a delta that the next probe denied. So it now checks its term after it has made any answer.

A preview is safe because it only looks like a slow leader: nothing about the entry is visible until the leader's apply ends. It held that thread for about 5 ms on 8 cores, once in a large write. We first designed
a second phase of the commit, with a mark in the feed. That needed the history and every answer held back too, and was not built.

## Why no copy vouches

The idea was that the copy which answers a lookup also says that no commit has passed, and that a commit first warns the copy or the gateway. Without clocks, a commit must wait
for one of the nodes that a read consults. So if those can all be silent while writes must go on, the design is either stuck or wrong. Today writes survive the loss of a gateway, a memory node and a minority of the members together.
Any set that a read may consult must therefore hold a majority of the members, which is what the probe asks. A hit in the cache has no answering copy either. It was not built.

What can be saved is waking those members. A page of memory answers truthfully even while its process is paused. It lies only once the process is dead and another run has taken its place.

| How a reader learns of that | Verdict |
| --- | --- |
| The next run overwrites the same file | Wrong if the file was deleted, as with a wiped folder |
| A heartbeat in the page | Rests on a clock |
| Testing a file lock | A system call for each member and read |
| A robust mutex, which the kernel marks | Chosen: one load |

**Beacons help only where the leader and a majority share the gateway's machine.** A cluster on many machines gets the other four changes. `-Disochron.noBeacons=true` shows its path on one machine.

## The main job

One run each on a slow host of 32 cores, with the gateway's cache in all three. The host was busiest in the first, so it overstates the gain.

| | Stolen, % | Reads over 2 ms in the median window | p99 in the median window, ms | In the worst |
| --- | --: | --: | --: | --: |
| None of the five | 3.1 | 19,400 | 31 | 171 |
| All but beacons | 0.1 | 1,100 | 4.4 | 887 |
| All | 1.6 | 1,400 | 3.7 | 1,487 |

The worst windows were each one stall of all reads, in the ninth delta, while the host throttled the disk. To look for a lock of ours behind it, we preloaded a library that delayed
syncs, deletions, closes, reads and writes at random by 700 ms. No read waited for any of them.
It did not come back in fifty later deltas, after the nodes had stopped mapping the JVM's counters from a file. Much else had changed by then, so that cause is not proven.

## A race that the first model hid

The leader wrote its beacon and then the answer to its probes, and the model took the two for one step. Had it stalled between them, a gateway could have taken a previewed commit from the beacon, and then
been given an older one by a probe. The other order fails the other way round. Now the probes' answer is written first, and each probe raises the beacon before it is answered. We found this by reading the code; no run showed it.
The model now has both steps, and both wrong orders are planted.

## Beside small commits

With 300 one-row commits a second to another table, the gateway's state was often behind the leader's, and reads waited for the feed. So the beacon now shows which tables each commit changed.
Such a read must still report the latest delta's number, which it takes from the beacon too. One run each, of the six deltas during which the commits ran:

| | Stolen, % | Reads over 2 ms in a window | Those outside the burst at its commit | p99, ms |
| --- | --: | --- | --- | --- |
| Before | 0.6 | 9,700 to 18,600 | 3,400 to 10,200 | 62 to 116 |
| After | 3.5 | 3,500 to 8,600 | 400 to 1,800 | 23 to 87 |

A probe does not carry this yet, so across machines such reads still wait for the feed.

## What remains

**The goal is still missed.** With all of this, and gateways that read the memory engine in place, a slow host with 0.5% stolen gave a p99 of 2.6 to 12 ms, with a median of 4.5.
In eight windows of ten, 50 to 85% of the slow reads were one burst that began at the commit, with single reads of up to 29 ms and seldom a safepoint. Small commits make that burst several times larger, for a reason that we did not find.

Just then no read can be answered from the cache or in place. Each must wake a memory node and search its stage, while all the engines start to apply.

| Guess | Test | Result |
| --- | --- | --- |
| The first lookup of a shard gathers its stage | Timed on 8 crowded cores | 0.2 to 1.2 ms of CPU each. But lookups through stages took 10 to 35 times as long as their CPU time |
| Compiled code is thrown away | Logged there | Nothing in four commits of five |
| A lookup outlasts its time slice of 0.1 ms, and then waits out a bulk thread's 20 | Slices of 0.5 and 1.5 ms | No gain shown: a median p99 of 93 ms against 4.5, but with 8% stolen against 4.7. Not kept |

Not tried: letting the other engines start their applies a moment after the memory engine, and having a preview tell the gateways which cached keys the commit leaves alone.
