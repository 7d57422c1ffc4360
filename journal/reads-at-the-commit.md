# The slowest hundredth of the reads in a write

**Problem.** With [reads in place](reads-without-a-hop.md) and [beacons](beacons-and-previews.md), a write's p99 was 2.5 to 4.4 ms in the median window and 8 to 24 in the worst, against a goal of 2.
Most slow reads were one burst from the commit on. Until the apply every read went to a memory node, just when the applies filled the cores.

## Method

The main job ran on 32 virtual cores. Each read of over 2 ms in pgbench's log was laid over the commit's stamp and the nodes' safepoint logs. Designs were switched between deltas of one run, since the host took
anything from 0 to 40% of the cores' time from one run to the next. A window has about 30,000 reads, so 300 may be slow.

## From the commit to the apply

| Design | Verdict |
| --- | --- |
| Publish the commit once the memory engine has applied it | The leader would hold up every other commit for 0.3 s. Not built |
| A preview names the cached keys that stay | A gateway that reads in place caches next to nothing, and elsewhere the misses set the p99. Not built |
| Send each gateway a filter of the keys | 15 MB for each, in the commit's path. Not built |
| The memory node builds that filter in shared memory, while others seal | **Taken.** It needs no message, and nobody waits for it |
| It shares the staged rows too (72c69e68) | Built, and removed |

With the filter, about 500 reads a delta still went to the node, in a smaller run that counted them. None did so for want of a filter. A ring that is simply overwritten saved all tracking of who still reads what.

| One run each | Stolen, % | p99 of the windows, ms | Slow reads in the 50 ms from the commit, of 1,000 |
| --- | --: | --- | --- |
| No filter | 20 | 40 to 409 | 640 to 830 |
| Filter | 19, probably most of it before the deltas | 1.2 to 6.0 | 1 to 230 |
| | 9 | 10 to 41 | 220 to 600 |
| | 4 | 2.6 to 6.1 | 20 to 320 |
| | Under 1 (four windows) | 1.5 to 3.2 | 6 to 88 |

We guessed that the rest of the burst was the changed keys, each of which holds a connection for as long as the node takes. So the node copied its chunks into a second ring, each with a filter, and a gateway copied out
the one that had its key. Then no read left the gateway. **The guess was wrong:** on a calm host, four windows without it had 74 slow reads from the commit on, on average, and twelve with it had 76.
With a quarter of the time stolen it showed nothing either. It took 256 MB on each memory node.

## Before the commit

Now three slow reads in four came while rows were being sent, many during the gateways' collections, which last 100 to 150 ms. [We had put](tracing-slow-reads.md) their threads on the spared cores to
shorten the pauses, where two gateways' fill all eight. We infer that Linux then wakes readers and their clients on the other cores, behind bulk work. Two calm runs:

| The first responders' collectors | Windows | Slow reads for each 1% of a window spent collecting | p99, ms |
| --- | --: | --: | --- |
| On the spared cores | 8 | 8.6 | 1.4 to 3.3 |
| There, in the idle class | 4 | 6.4 | 1.7 to 2.1 |
| On the other cores (**taken**) | 4 | 2.3 | 1.5, 1.6, 1.7, 2.0 |

On a busy host, holding the loops to the spared cores gained nothing, and neither did a slice of 10 ms for compilers, carriers and the loader. Holding pgbench itself there gave the best window of all, 1.2 ms, but no steady gain.
A server cannot do that for its clients.

Beside 300 one-row commits a second to another table, four windows had a p99 of 2.9 to 3.8 ms, where it had been 23 to 87 on a busier host. Those deltas took 1.8 to 2.2 s in place of 1.5, with the small commits' code still cold.

## Without shared memory

A probe's answer now says which tables changed after the state that the probe named, as 64 bits. A beacon had that already. It was simulated, with a planted bug, but not timed alone.

With `-Disochron.noBeacons=true`, which still reads rows in place, every read waits for a probe. We guessed that reads lost their time waiting to share one, and let more overlap:

| Probes begun in the time that one takes | p99 of the windows, ms |
| --- | --- |
| 2, as it was | 25, 25, 31 |
| 8 | 65 to 124 |
| 64 | 81 to 214 |

So the wake-ups themselves are the cost. That host took 1 to 6%. On a calm one we went the other way, for two windows each:

| Loops in a gateway | 16 | 16 | 4 | 4 | 2 |
| --- | --- | --- | --- | --- | --- |
| Probes begun in that time | 2 | 1 | 2 | 1 | 1 |
| p99, ms | 12.8, 9.6 | 10.1, 6.9 | 12.8, 5.0 | 9.4, 4.2 | 6.1, 10.0 |

Fewer of both may gain a third, and none nears 2 ms. Nothing was changed, since their cost flat out was not measured.

## Other shapes

Flat out from 64 connections, with keys of Zipf's law among a million. One run, in which pgbench probably limits both servers near 480,000.

| Read by | PostgreSQL | Isochron | p99 at 20,000 a second, ms |
| --- | --: | --: | --: |
| An integer key | 484,000 | 436,000 | 0.4 |
| The same from 256 and from 2,000 connections | 473,000, 415,000 | 636,000, 674,000 | |
| A UUID | 499,000 | 461,000 | 0.4 |
| A prefix, with `shard_by` | 482,000 | 128,000 | 1.3 |
| A prefix | 487,000 | 76,000 | 1.5 |
| An index | 483,000 | 82,000 | 5.2 |

So the loss under overload that we had seen on eight cores was probably the client's. The profiles of the last three are flat, and their misses are what costs.
Afterwards they were given the two thirds of the cache that keys no longer use, and each answer became one array: by estimate, six times as many fit.
In five seconds of each they then reached 159,000, 77,000 and 82,000 a second. **So only the first shows a gain.**

**50,000 reads a second on 2,000 connections still miss 10 ms by far.** In 60 tables, beside 300 small commits and 5 reports a second, all were served, with a p99 of 290 and 380 ms in two runs of under ten seconds.
PostgreSQL served 46,000, with 570 and 820. So pgbench may be much of it, but we did not find out.

On eight cores, with the client on them too, reads by key reached 109,000 a second against PostgreSQL's 147,000. That took 36 s, from 12,000 on the new cluster.

Under TLS the JDK's engine is a ninth of a gateway's time, so no native library was added. A read then allocates 6.7 KB, and 3.4 without.

## What remains

**The goal is still missed.** Three whole runs of the main job with all of this, on a host that took 2 to 10%, had a p99 of 2.4, 5.9 and 6.0 ms in the median window, and 5.7, 38 and 8.8 in the worst.
In turn with them, 92b335b8 had 3.1, 4.8 and 3.6, and at worst 7.9, 102 and 25. So only the worst window gained there. No whole run of the final code met a calm host.
The floor is a gateway that answers with [one fixed row](reads-without-a-hop.md#each-design-alone): 0.9 ms, and 1.7 at worst.

A gateway's collector still pauses for up to 25 ms while rows arrive. A process of its own for COPY would end that, and was not built. With a quarter of the time stolen, p99 is 30 to 240 ms.
