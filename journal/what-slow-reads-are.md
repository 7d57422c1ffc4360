# What the slow reads of a write are

**Problem.** After [the work at the commit](reads-at-the-commit.md), three runs of the main job had a worst p99 of 10.6, 6.8 and 1.9 ms, against a goal of 2. Their host took 3.3, 1.9 and 0.0% of the time.
In the first two the early deltas were the worst, so we suspected the compilers or growing heaps.

## Method

Six runs of nine deltas each, on 32 cores whose host took at most 1.2% of any window. Each read of over 1.5 ms in pgbench's log was laid over the nodes' safepoints. Otherwise it was charged to whichever took most of its time:
pgbench's own lateness, the connection's previous read, or the way to the server and back. `schedstat` gave each thread's wait for a core. Placements were switched from outside, between deltas.

| Of about 30,000 reads in a window, with nothing switched | Over 1.5 ms |
| --- | --- |
| pgbench sent it late | 45 to 131 |
| It waited for its connection | 26 to 93 |
| The server and back, with no pause | 124 to 282 |
| In a gateway's pause | None in most windows, and up to 211 in every third |
| In a memory node's pause | None |

Over a window of 1.6 s, pgbench's threads ran for 2.1 s and waited as long for a core. The gateways' loops ran for 3.2 s and waited 1.4. Both were on the spared cores five sixths of the time.
So the tail is mostly these threads behind each other. That gives 1.3 to 1.8 ms, where a gateway that answers with [one fixed row](reads-without-a-hop.md#each-design-alone) had 0.9, and 1.7 at worst.

## The early deltas: a wrong guess

On eight cores, a gateway's first real delta did throw away compiled code 28 times, mostly on a read's path. The rehearsal has no transaction block, no joined write, no simple query and no full socket.
With those added (b2c0b41e) it was 7 times. **But the first window's p99 was 1.5, 1.5 and 1.6 ms with them, and 1.5, 1.5 and 1.4 without**, so they were removed.
On a calm host the early windows are no worse than the rest. Whether the longer rehearsal helps on a busy host, or on eight cores, was not measured.

## Collections

A gateway collected as soon as its own part of a write had ended, 0.5 to 1.0 s into the delta, and so just as the engines filled the cores. That took 0.3 to 0.6 s, with pauses of up to 13 ms.
Between deltas it took 0.12 to 0.14 s, with none over 0.7 ms. The only window over 2 ms among those 18 had both gateways collecting.

| Way to know that the write is over | Verdict |
| --- | --- |
| No write is open | Misses the applies |
| Ask the engine nodes | Messages, and says nothing of this machine |
| The machine's count of runnable threads | Dips while the seals sync |
| The first and the third together, twice running | **Taken** |

It does not wait once 70% of the heap is in use, or after two seconds. On eight cores of a busy machine, six deltas then had no collection inside a window, where they had had four or five.
Its gain in p99 by itself was not measured. **The goal is still missed:** on another host, three whole runs with it had a worst p99 of 3.6, 2.6 and 3.1 ms.

## Placements

| Switched | Windows | p99, ms | Verdict |
| --- | --: | --- | --- |
| Nothing | 18 | 1.3 to 2.1 | |
| Loops held to the spared cores | 12 | 1.2 to 2.0 | No clear gain, since none of these had a collection. It would cost the rate flat out |
| Loops with the usual slice of 3 ms | 12 | 1.7 to 2.3 | The slice of 0.1 ms earns its place |
| Slices of 20 ms for compilers, carriers, syncs and transfers | 12 | 1.4 to 2.3 | No gain |

So nothing was deleted, and nothing added.

## Without shared memory

[No copy can vouch](beacons-and-previews.md#why-no-copy-vouches) without making some failure dearer, and it was not built. Nor would it be likely to reach the goal: a read would still take one hop, as it did when the probe was
[stubbed out](reads-without-a-hop.md#each-design-alone), and that gave 2.4 ms in the median window and 3.6 in the worst. That is its floor, against 10 to 31 ms with probes, and every hit of the cache would become a hop too.
