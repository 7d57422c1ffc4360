# Reads beside a write

**Problem.** The main job counts only if reads keep p99 at 2 ms and p99.9 at 10 ms inside each write. This is the first attempt, which did not meet that.
[Tracing slow reads](tracing-slow-reads.md) is the second, and overturns what is said here about polling and the loader.
All figures are from 32-core virtual machines with busy hosts, one run each. Hosts differ by a factor of two, so only figures in one table or row compare.

## What was known

A trace of every read at `c05cd8d` charged two thirds of the slow ones to waiting for a core and a fifth to safepoints. Threads started by a
lookup loop inherited the spared cores. A bare two-hop server cost 67 µs a read, or 113 with a probe of two members, where we took 345; beside the
write it reached a p99 of 4.2 ms, and 1.6 once bulk threads yielded. Alone, against a p99 of 10 to 19 ms: bulk threads that yield every 250 µs gave 8,
confining strays and the loader 6.8, COPY on its own loops 15, a hedge after 1 ms 14, no idle class 22, real-time loops 4.6 (it needs a privilege). Together they gave 2.8 to 7.4.

## What was built, and what each gave

| Change | Before | After |
| --- | --- | --- |
| One probe a gateway, to two members: the members' CPU a read | 84 µs | 25 |
| Fewer loops: CPU a read in gateway, memory node and members, with 1, 2 and about 8 gateway loops in use | 170 (8) | 107 (2), 73 (1), at the same median |
| Collecting in lulls: safepoints of gateways and memory nodes in a delta | 41 to 98 ms | 11 to 50, in four times as many pauses |
| The rehearsal: the first delta's p99 (with the read index, on another host) | 28 to 107 ms | 5 and 9, like the later ones |
| A 20 ms slice for bulk threads: the share of its time that a client on their core spends in waits over 1 ms | 27% | 5% |

Waiting only for entries that change an answer, COPY's own loops and the stage's lock were not measured alone.

**Why a long slice.** With the servers' own waits gone, slow reads still came in clusters of a quarter of the traffic, at no safepoint. We take that for
the client's threads, woken behind bulk work until the next 4 ms tick; we did not trace it. On one core with two bursty hogs, a sleeper lost this much of its time to
long waits: 27% by default, 24% with a slice of 4 ms, 18% with 8 ms, 4.9% with 20 ms, 11.5% at niceness 10, 7.4% in the idle class. So the slice does what
the idle class did, with no root and no guard against starvation, and `IdleClass` is gone. Yielding would need calls throughout the engines.

**Why a whole cluster rehearses.** The first commit takes branches that compiled read code has never seen, in the gateway, the RPC layer and the host. Calling each by
hand would miss some and go stale. `-XX:PerMethodTrapLimit=0` gave 28 ms for the first delta, and that run had two later deltas of 700 and 1,500 ms that we did not explain.

The long slice did not show in the cluster: with it, and with lookups on every core, p99 was 7 to 13 ms over ten deltas, on another host than the 5 to 13 without.
So the client's waits may not be the cause of what remains. The next step is a scheduler trace on a machine that runs nothing else.

## What failed

- **Short slices for bulk threads**, to shorten safepoints. Without a high-resolution tick, three hogs with 0.3 ms slices still wait 8 ms each.
- **Holding lookup threads to the spared cores** (`612809df`). In writes p99 was 5 to 13 ms with it and 5 to 11 without. Flat out it cost: 66,000 reads a second against 94,000. With another
  program on those cores p99 was 300 ms against 35. One core for each loop gave 6 and 8 ms, and 60 to 340 with such a neighbour.
- **Polling before sleeping** (`Polling` in `612809df`, removed in `d3350ca9`). For 500 µs it halved the median in writes, 0.8 to 0.4 ms, and left p99 at 5 to 9,
  for four or more cores. For 50 µs, with a probe for every two reads, it took flat-out reads from 101,000 to 127,000. It is the first thing to try again for that figure, if it can be kept off at ordinary loads.
- **Eight spared cores** in place of twelve, with lookups held to them: p99 of 18 to 28 ms against 10 to 24, for deltas 13% shorter.
- **Adding loops at 60% busy.** More loops make each read dearer, which then justifies them: it stuck at four or more. It is now 80%.

Our first guess was that strict partitions would cure the tail. They did not.

## Not built

A process of its own for COPY or for serving: safepoints now take about 10 ms of a delta, in pauses mostly under 1 ms. A write so large that it leaves no lull still collects amid the work.
Confining the loader: runs with and without did not differ. A quiet majority that overlooks entries that only open or close streams: a leader that dies with one of those in flight still costs reads an election.

## Across machines

A bare relay's p99 went from 7.5 to 37 ms beside an unbounded bare copy, and to 13 to 18 with half a megabyte in flight a machine. So we made large requests share a `SendWindow`, with receipts from the
peer, and gave COPY's sockets small receive buffers. A bound on each socket would not do, since a gateway has hundreds.

On 16 machines those made a delta 1.4 times slower for a fifth of the reads' tail, and `d726f119` removed both. The
[chunk queue](bulk-stages.md#taking-turns) remains.
