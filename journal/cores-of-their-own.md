# Cores of their own for the read loops

## The problem

On [four simulated machines](where-the-time-goes.md) a read's p99 in a delta was 4 to 5 ms, against a goal of 2. It was not safepoints, and the loops hardly waited for a core.
The benchmark's 32 connections each carry 625 reads a second, so a read that takes 0.65 ms keeps its connection 40% busy, and the next one often waits behind it. The mean had to fall, and not only the tail.

A profile of a gateway's loop was flat: a third in the kernel, and no method of ours over 1%. Four small TLS records took 18 µs. That looks like code that always runs cold, so we timed a small C program
that calls 600 functions and follows 300 pointers, after each of several events. Medians of two runs, on this virtual machine:

| Just before | The event, µs | The calls, µs | The pointers, µs |
| --- | --: | --: | --: |
| Nothing | | 5 to 8 | 2.5 |
| A system call | 0.3 | 7 to 9 | 2.7 |
| A switch to another thread of the same core, and back | 6 | 6 to 10 | 2.6 |
| **Waking a thread on another core** | **14** | **10** | **12** |
| Sleeping | | 13 to 17 | 6 to 18 |

To wake a thread leaves the virtual machine, and our reading is that this empties the TLB. A read did so about six times.

## What was tried

The settings were changed within a running cluster: 20 million rows, deltas of 10 million, 20,000 reads a second. Each figure is from two or three deltas; a range covers several such windows, on up to four hosts. "Served" leaves out the wait behind the read's own connection.

| | Served, median, µs | p99, ms | Loops' CPU a read, µs | A delta, s |
| --- | --- | --- | --- | --- |
| As it was | 610 to 670 | 4.0 to 5.7 | 300 | 2.8 to 5.5 |
| Each loop held to a core that others keep off; no polling | 630 | 3.9 | 236 | 3.2, 3.9 |
| That, and an idle-class thread that spins there, so the core never halts | 570 | 2.7 | 250, and the spinners | 4.2, 4.6 |
| Both loops on one core, with or without polling and yielding | 530 to 1,060 | 47 to 120 | 190 to 207 | 2.3 to 4.7 |
| Only the gateway polls | 530 | 3.5 | 302 | 3.8, 5.1 |
| The same on a core of its own | 500 to 525 | 3.3, 5.1 | 293 | **2.6 to 3.5** |
| That, and the memory node polls for 150 µs after each message | 350 to 420 | 2.2, 2.5 | 340 | 2.8 to 4.0 |
| Both poll, on any core | 300 to 420 | 2.5 to 4.7 | 405 | 2.8 to 5.7 |
| The same at niceness −20 | 325 to 365 | 2.0, 2.1 | 406 | 3.5 to 4.6 |
| **Both poll, on cores of their own** | **340 to 365** | **1.4, 2.0** | 403 | 3.2 to 4.0 |

In the one cluster that had both twice, the first row's deltas took 3.6 s on average and the last row's 3.65. Of the polled time, a gateway works 95 µs a read and a memory node 30; asleep between reads they need 170 and 65.
The polling on one core was spoiled a little, since the gateway's unused loops polled there too.

A polling loop is a good probe, since any long gap between two empty polls is a stall. On a shared core the memory node lost 0.5 to 1.4% of its time in gaps of over 0.7 ms, and on its own 0 to 0.1%. So the tail was other threads, and not the host.

Wrong guesses:

- **Queues on the links.** Under 1% of samples showed one. With no cap on the links, or a pacer that tolerates 0.7 ms, p99 stayed at 2.5.
- **Halted cores.** Spinners saved little, since a thread that sleeps must still be woken.
- **The compiler's and the collector's settings.** With the usual inlining a polling gateway worked 4% less, and with the parallel collector, huge pages, compact headers and no bounds checks in Netty, 9% less.
- **No traps** (`PerMethodTrapLimit=0`), against the first delta's tail. That stayed at 6.5 ms on a noisy host, and parsing took a quarter more CPU.

## The design

A third of a small machine is a high price, so a loop takes a core only while reads keep it busy, and polls only while that buys something. [Sharing cores](../docs/internals/cores.md#cores-of-their-own) has the rules.
Niceness alone came close, but it needs another privilege, and leaves idle-class threads stranded behind the poller.

Claims are file locks, which end with their process and need no clock. Containers on one host may not see each other's, and would then all choose core 0. That is why a loop gives up a core for which it has to wait.

The first full runs, of ten deltas into 50 million rows, each ran once:

| | p99 in each delta, ms | Deltas, s |
| --- | --- | --- |
| Without, on a host that took 4% | 600 to 5,600 in six; then 3.8 to 4.6 | 5.2 to 6.5 in five; then 3.0 to 3.8 |
| With, on the same host when calmer | 1.9 to 3.1 | 3.6 to 6.8 |
| With, and messages of 768 KB | 1.8 to 2.4, and 5.3 in the tenth | 3.0 to 4.4 |

Four more hosts gave these, with the [new pacing of upkeep](upkeep-without-floods.md) unless it says otherwise. Runs that lost over 5% of their time are left out; in those reads ran away by seconds, with and without.

| One run each | A delta: median, worst, s | p99: median, worst delta, ms |
| --- | --- | --- |
| Before both changes (5a460f46) | 3.2, 4.1 | 3.8, 5.7 |
| No cores of their own, on the same host | 3.3, 4.3 | 3.7, 5.2 |
| Only the gateway's loop, on the same host | 3.6, 4.3 | 3.0, 3.9 |
| Both loops, on other hosts that took 1 to 3% | 4.1, 6.0; 4.4, 4.8; 4.0, 4.8 | 2.2, 66; 2.0, 2.5; 2.8, 6.3 |
| Both loops, and bulk work in the ordinary class | 3.5, 4.6 | 5.0, 6.8 |

So the gateway's core alone did not make the write quicker, as the short trials had suggested, and the idle class is still needed; we suspect for a busy gateway's second loop.

Three alternating pairs with 5a460f46 had worst deltas of 5.1, 5.4 and 8.2 s against 5.8, 4.6 and 5.1. In the two runs with nothing stolen, one on each side, the worst p99 was 2.2 ms against 6.7, the median delta 4.7 s against 3.3, and the worst 5.4 against 5.1.
In another run five deltas had a p99 of 18 to 232 ms with only 0.5% stolen, as four had in the run before it without own cores; we did not trace that. A single polled loop may be more open to a stalled core than two that sleep.
The pairs include the other changes of the day, and no calm pair has isolated this one. On three machines of eight cores, with 3% stolen, p99 was 4 to 19 ms.

**The write seemed to pay a tenth to two fifths:** bulk work has 16 of the 24 cores, where it had 17.5, and is interrupted less. The goal for the write is stated with the read goal met, so we chose the reads.
The trials' code was not kept.

Six more runs then isolated the change, by switching it between one delta and the next in a running cluster. In the five in which the host took under 0.3% of the time:

| | Deltas | Mean, s | Median p99, ms |
| --- | --: | --: | --: |
| No cores of their own | 20 | 3.20 | 4.0 |
| Only the gateway's loop | 10 | 3.49 | 2.9 |
| **Both loops** | 18 | 3.47 | 2.0 |

So the price is 8%, and the two fifths were the hosts' noise. It stays.

With the loops on their own cores, four changes to the write were tried in one cluster, four deltas each: pieces of 32 MB in the loader, messages of 1 MB, echoes only behind a half-full window, and no pacing of clients.
None showed beside the noise. A delta's time followed the upkeep that ran during it: 2.7 to 3.1 s beside under 3 CPU-seconds, and 4.0 to 4.5 beside 10. All four were dropped.

The simulation has no threads or cores, so none of this is in it. The fault test's gateways poll at random, but its clusters are local and claim no cores.
