# Fewer packets for a read that rests on no clock

## The problem

On four machines a read cost about 260 µs of CPU and four packets, two of them the client's. The goal is 130 µs. The layout below is that of [read leases](read-leases.md#beside-the-other-two-modes), on the same overloaded host.

## Where the messages go

Pairs between machines for one read, at 5,000 reads a second on each gateway, from the links' counters.

| | Pairs a read |
| --- | --: |
| Lookups, which are all that a read under a lease sends | 0.28 to 0.35 |
| The same in the worst second after a delta of a fifth of the table; two seconds later | 0.44; 0.32 |
| With the proof | 0.85 to 0.95 |

A quarter of the keys are in the copy on the gateway's machine, so the cache serves 55 to 60% of the rest. **The proof sets the count.** Reads come 200 µs apart, about one round trip, so most need a pair of their own, and the gateway beside no member needs two.
One proof already serves all loops' waiting reads, travels with a lookup where it can, and the local copy already comes first.

## What was tried

A least gap between proofs, during which a proof still leaves with any lookup that can carry it. Lookups were never held. Means, or medians for times, of eight windows of 3 s each, in turn in one cluster; four windows flat out.

| Gap | Packets | CPU, µs | p50, ms | p90, ms | Flat out: thousands; CPU, µs |
| --- | --: | --: | --: | --: | --- |
| None | 3.82 | 220 | 0.75 | 2.3 | 60; 114 |
| 300 µs | 3.48 | 209 | 0.82 | 2.2 | 56; 118 |
| 600 µs | 3.13 | 197 | 1.00 | 2.8 | 58; 106 |

The p99 was 7 to 99 ms in all three, and showed only the host. A tenth less CPU costs a third more latency, where the goal for latency is missed too. **Neither gap was kept.** One proof at a time changed no count.

| Not built | Because |
| --- | --- |
| A cache that outlives a large write | It would save 0.1 lookups a read for two seconds after each delta, and most of those replace a look |
| Asking a row node beside a member, where the memory copy is beside none | At most 0.06 pairs a read, by arithmetic, and a slower engine |

## Where the rest goes

By async-profiler, system calls take 40% of a gateway's loop and 48% of a memory node's, and TLS about 10 and 13%. On the gateway, starting the read takes 11%, sending and counting the proof 4%, and the cache 4%.
A read with no proof at all costs 140 µs here. So no change to the default read's logic reaches 130: that needs cheaper wake-ups and idle nodes as well as a lease or monotonic reads.
