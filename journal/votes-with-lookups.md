# Votes that travel with lookups

## The problem

On [four machines](reads-on-separate-machines.md) a read cost 255 to 297 µs of CPU, and about 60 µs for each thread that it woke. The leader answered every probe, on half a core.

All figures below are from a small copy of that benchmark: four namespace machines with TLS that share eight cores with `pgbench`, 5 million rows, and 20,000 reads a second at rest.
The host was overloaded throughout, and ran at speeds a quarter apart, so only the runs that alternated within one cluster compare latencies. "Loops" is the CPU of all nodes' lookup threads.

## What each change gave

| | Loops, µs a read | Wake-ups | Packets | Members' share, µs |
| --- | --: | --: | --: | --: |
| Before, with two loops a gateway | 223; 173 on a calmer host | 1.94; 2.60 | 3.9 | 37; 34 |
| One loop | 174, 179 | 1.55 | 4.1, 4.3 | 35, 37 |
| **And looks at memory nodes** | **158, 158** | **1.17** | **3.4, 3.5** | **1** |
| And one probe at a time | 147 | 1.06 | 3.2 | 1 |
| Looks at gateways where no lookup goes | 142 | 0.95 | 3.4 | 1 |
| No proof at all (`monotonic`), with one loop | 107 | 0.86 | 2.6 | 0 |

Then in one cluster, in turn, four windows of 2.5 s each:

| | Loops, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| **One loop, looks at memory nodes** | 144 to 154 | 0.6 to 0.9 | 4.0 to 6.5 |
| One loop, looks at gateways | 136 to 146 | 0.8 to 1.7 | 5.4 to 20 |
| Two loops, looks at gateways | 175 to 178 | 1.0 to 13 | 7.0 to 106 |

On the full benchmark and a calm host, 1a186964 gained far less: 261 to 278 µs against 282 to 302, with 4.0 packets against 4.4, and flat out 74,000 to 81,000 against 81,000 to 84,000.
Round trips are shorter there, so fewer reads share a look, and the gateways had taken over the leader's work. We suspect too that they stayed on two loops, since any one busy span kept the second.
Loops are now given up by the mean of a second. That was not timed.

On three machines of two cores, with 5,000 reads a second and one run each, p99 in four deltas was 11, 5.7, 5.2 and 6.1 ms against 40, 9.8, 11 and 13. That includes other changes of the same day.
One host, flat out, did 53,000 to 86,000 a second against 49,000 to 82,000, in two runs each.

## The design

A look is an ordinary call, `catalog.look`, made at the end of the loop's turn on the link that has a lookup waiting. It shares that write, TLS record and wake-up, and so does its reply.
So no lookup's format changed, range lookups carry votes too, and one look serves every read that waits.

With terms alone the leader must be one of the two, so beside a follower only one remote lookup in three could carry a vote. Beacons now show where their logs end, and two followers make the quiet majority
that already existed. That makes it two in three. The word only rises, so after a truncation it is too high, which costs only a message to the leader.

A gateway beside no member still needs two machines' words. Nothing short of a lease avoids that, or the round trip for a row that is local or cached.

`LogEndModelTest` finds five planted bugs, and `BeaconModelTest` four more in the new order. `SeparateMachinesTest` gives the simulation beacons for the first time, and catches one that shows its log late.
It did not catch a beacon that outlives its run in the few dozen seeds that were tried: a gateway must miss both the restarts and the commit, within the two seconds that its plan serves. `DeafGatewayTest` arranges that, and catches it. The fault test passed with `isochron.sharingNodes` set to three machines.

## What was not kept

- **Gateways as lookouts.** Their loops are awake half the time, so a look there saved 11 to 16 µs. But it waits its turn behind that gateway's clients, and latency was worse in all four pairs. It is in 1a186964.
- **One probe at a time** saved 11 µs. It adds half a round trip to most reads, and 32 connections at this rate queue once a read takes 0.5 ms.
- **Checks for each loop**, with no hand-offs. One gateway flat out on four loops did 22,000 to 38,000 a second against 26,000 to 41,000, at a quarter more CPU.
- **Huge pages** for the heap and the code, under G1: 179 µs against 174. We had guessed that misses in the TLB made a woken thread slow.
- **A cache that outlives a large write.** In a model of one gateway, deltas every 4 s raise remote lookups from 0.34 a read to 0.46, and the stages' filters would bring that to 0.36. Most of those lookups now replace
  a look, so that is about 6 µs, for 15 MB to each gateway in each delta. With a delta every two minutes it is nothing. It was not built.
- **Deleting `KeyLookup`** was not tried. It is the only runner that spares the executor.

## Where the rest goes

Of a gateway's loop, by `perf`, 45% is the kernel, and a third of that is waking the receiver. TLS is about 9%, Netty 9% and our own code 22%, in which no method has 1%.
A read allocates 8 KB, in no one place.

Beside the loops, 17 idle nodes' timers and polls came to 25 µs a read. A gateway's collections at leisure came to 18, with a heap of 1 GB.
A read with no proof at all costs 107 µs and those, so 130 µs in all needs cheaper idle nodes and fewer reads that sleep, more than fewer messages.
