# Proving the latest delta

## The problem

Every read of the latest delta must know that no later one has committed, with no help from clocks
or clients. The first design committed a barrier, a no-op, for all reads that were waiting. With 32
connections it gave 3,200 reads a second, and the main job needs 20,000.

## Barrier against probe

Both are in commit `e8589d4`, where `-Disochron.barrier=true` picks the barrier. Commit `857e267`
removes it. One run each: `pgbench -M prepared` on 500,000 rows, one gateway with four event loops and
three members, on a 32-core virtual machine that other work kept at a load of 35 to 40. The figures
rank; they do not promise. Latencies are p50 / p99 in ms.

| | Barrier | Probe |
| --- | --- | --- |
| 1 client | 147/s, 5.6 / 18 | 2,300/s, 0.35 / 1.6 |
| 32 clients | 3,200/s, 8.5 / 19 | 48,000/s, 0.53 / 3.1 |
| 256 clients | 26,000/s, 7.5 / 15 | 105,000/s, 2.0 / 7.2 |
| 20,000/s offered to 32 clients | reaches 4,600/s, seconds behind | 0.85 / 11 |
| The members' CPU for each read, 32 clients | 1,030 µs | 37 µs |
| Longest read, leader paused for 2.5 s | 636 ms | 14 ms |
| Longest read, leader killed | 577 ms | 12 ms |

The barrier's runs were too slow to warm the JIT, which counts against it; warm and alone it takes
about 3 ms (`catalog-on-ratis.md`). With a writer committing 13 times a second, at a load of 95, the
probe's longest reads were 46 ms (paused) and 34 ms (killed), while the writer stalled for 1 s. A failure
that falls between a command's being logged and the next probe after its commit still costs reads
the election.

## What Ratis does that the rules had to allow for

Read in the source of 3.3.0:

- It raises its term before it gives up its role. So "ready leader, same term before and after" can
  pair an old commit index with the new term. We keep the term in which the member was told that it was
  ready, and compare that.
- The replica's index skips entries that change nothing, so a commit index cannot be compared with it.
  The leader waits until it has applied its commit index, and then names its state.
- A term begins with a configuration entry, not a no-op of its own kind. We count one without old voters
  as a no-op, since every real change begins with an entry that has both halves.
- That first entry names only the new half if a change was under way. It is safe because `Membership`
  adds or removes one voter at a time, so old and new majorities always meet. Keep it so.

## Choices

- **The quiet rule runs all the time**, not only without a leader. It is safe either way, needs no
  detector of failures, and lets any two of three members answer, so a slow leader costs nothing.
- **A quiet log must also reach the index named.** The proof does not need that. Without it, members that had
  all come back with older disks would confirm a node's lost state. It costs an election's wait when the
  leader dies while the only other member is behind.
- **Each event loop probes for itself.** One prober for the gateway would send fewer probes, but would
  wake a loop for most reads. We did not build it.
- **Probes overlap.** With one in flight, a read waits up to two round trips; on a slow network that is the whole budget.
- **The probe carries no entries.** The feed already pushes them. It is late only when it is stuck at an old
  leader, so a probe that confirms another one moves it.

## Weaker forms

The simulation's log now has terms, members that lag or are cut off, and deposed leaders. It has no
changes of voters: those are tested with real members, and in `TallyTest`.

| Planted | First seed that caught it |
| --- | --- |
| The leader's word alone | 1 |
| A majority whose terms are ignored | 3 |
| A leader that has not yet committed in its term | 5 |
| A log called quiet despite an uncommitted tail | 2 |
| Silent members counted as quiet | 1 |

The last four were caught by the node's own check that the catalog is never behind what it has seen.
With nothing planted, seeds 1 to 300 passed: 28,154 deltas and 96,198 reads.

## Where a point read's time goes

We expected the codecs and the chain of futures. async-profiler put the gateway's time elsewhere:

| | Flat out, 128 clients | 20,000/s |
| --- | --- | --- |
| `send` | 44% | 53% |
| `recv` and `epoll` | 7% | 15% |
| Choosing a copy | 3.7% | 2.4% |
| Codecs | 2% | 3% |
| Describing the columns | 1.7% | 0.8% |
| The shared queue of hedges | 0.8% | 0.6% |

A loopback `send` took about 15 µs there. At 20,000/s few reads share a probe, so each costs
nearly five sends, three of them for the probe. We trimmed the choice of a copy, the description and the queue, which is
too little to measure on such a machine, and left the codecs alone.

Event loops, with two gateways, on a 32-core virtual machine that ran nothing else but whose host was busy.
One run each, and the host's load changed between them:

| Loops: gateway, memory, catalog | Least gap | 512 clients | 20,000/s: p50 / p99 ms | CPU µs a read at 20,000/s: gateways, memory, catalog |
| --- | --- | --- | --- | --- |
| 4, 4, 4 | 250 µs | 100,000/s | 0.59 / 2.0 | 213, 58, 128 |
| 4, 2, 1 | 100 µs | 202,000/s | 0.47 / 1.1 | 173, 43, 77 |
| 8, 4, 2 | 250 µs | 205,000/s | 0.55 / 1.6 | 226, 54, 120 |
| 8, 2, 1 | 250 µs | 223,000/s | 0.52 / 1.4 | 214, 49, 94 |
| 12, 4, 2 | 250 µs | 222,000/s | 0.53 / 1.1 | 225, 51, 111 |
| 8, 4, 2 | 500 µs | 283,000/s | 0.57 / 1.3 | 223, 56, 105 |

Four loops were fully busy in both of their runs, so a gateway that shares a machine now gets eight. A member
gets one, which cost the least CPU.

The 500 µs row suggested that a longer gap would help. It does not. At commit `6535745`, on a machine of
the same kind, with a million rows: the median of three alternating runs, and their range. PostgreSQL 15
ran once, with the same rows.

| | Gap of 250 µs (kept) | Gap of 600 µs | PostgreSQL |
| --- | --- | --- | --- |
| 64 clients, thousands a second | 68 (61 to 83) | 82 (81 to 85) | 420 |
| 512 clients | 317 (244 to 335) | 299 (295 to 309) | |
| 1,800 clients | 377 (305 to 459) | 367 (203 to 431) | |
| 20,000/s, p50 in ms | 0.53 | 0.61 | 0.26 |
| 20,000/s, p99 in ms | 1.26 (1.18 to 1.47) | 1.46 (1.36 to 1.56) | 0.64 |

So we come near PostgreSQL's rate only with many connections, and take twice its time when idle. At
20,000/s the cluster spends about seven cores. Two ways to spend less are untried: one prober for each
gateway, and asking only a majority at first, which would give up the spare answer that hides a slow member.

## Since then

[beacons-and-previews.md](beacons-and-previews.md) removes the gap between probes, and the leader's wait for its own apply.
