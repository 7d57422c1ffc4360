# A lull between two deltas

## The problem

On four simulated machines the seventh to tenth deltas were often the worst, by 0.5 to 3 s. We had blamed merges, and [paced them](upkeep-without-floods.md) with no gain.

This time the disk, the idle cores and each kind of thread were sampled every 0.1 s, and cut at the nodes' milestones. A usual delta of 3.3 s:

| Phase | Seconds | Idle cores, of 16 for bulk work | CPU-seconds |
| --- | --: | --: | --- |
| The loader starts, logs in, and its first rows are parsed | 0.65 | Not sampled | |
| Staging | 1.5 | 2 to 3 | Parsing 4.5, stages' writes 2.3, the compilers 1 to 2 |
| Sealing and the commit | 0.1 | | |
| Applying | 1.0 | 1 to 2 | Applies 9.5, the compilers 1 |

Sockets, TLS, virtual threads and timers take 13 more CPU-seconds over the whole delta.

In the slow deltas the seal alone took 0.4 to 2.8 s, with cores waiting for the disk, at about 400 MB/s. We take that for the host's throttle; it began after some 10 GB.
But the stages are only 0.69 GB a delta, and the nodes wrote up to 2.5.

A trial that forbade all upkeep while writes flow **changed nothing**, which gave the cause away: the nodes did not think that writes were flowing. A lull was 2 s from the *start* of an apply.
An apply of 1 s, a short gap and the next loader's start add up to that. So between many deltas every waiting checkpoint began at once.

## The change

A lull is counted from the end of the apply. Three runs of each, mixed on one host:

| | Written during the ten deltas, GB | Deltas whose seal took over 0.15 s | Worst of the last four, s | Worst of ten, s |
| --- | --- | --- | --- | --- |
| Before | 12.7, 13.2, 12.4 | 3, 2, 1 | 5.0, 4.4, 4.4 | 5.0, 4.4, 4.4 |
| After | 8.6, 8.8, 8.2 | 0, 0, 0 | 4.0, 4.4, 3.9 | 4.2, 4.6, 4.6 |

The bytes are from the first parsed row to the last apply. The work is put off, not removed, and the cluster takes longer to become quiet.
**The worst of ten did not fall in these runs,** because the first delta is as slow. The compilers take 10 CPU-seconds in it, 6 in the second, and about 2 from the seventh on. That is the next thing to fix.

With the change, two runs of three had four deltas each with a read p99 of 6 to 33 ms; without it, one run had one. Nearly all of those deltas lost about 1% of their time to the host.
We did not trace them, so the change is not cleared. Two later runs with nothing stolen had no such delta.

## The loader's probe

Two deltas in a hundred had their first rows a second late, with less parsing in the gateways. We take it that the loader had judged its link slow and packed them; forcing that delays the acknowledgement by 0.7 to 1 s.
On a slower host the probe passed by 1 to 3 ms in 28, since cold TLS alone is near its threshold of 300 MB/s. A probe that reaches half of that now uses less of the time allowed, so probing goes on for up to 0.4 s.
A link of 2 Gbit/s pays 0.25 s more. The gain was not measured, since the case is so rare.

## A lost machine

The same sampling, with the leader's machine frozen in mid-write on loopback addresses, in one run in which the host took 4%:

| Seconds after the freeze | |
| --- | --- |
| 0 to 2 | No read takes over 0.13 s. The machine is called silent at 1.4, and 64 rebuilds begin |
| 2 to 8 | The cores are full, 3 to 7 of them with compiling. Reads fall up to 3.3 s behind; in calm runs 1.2 |
| 8 to 17 | Reads catch up. The disk writes 400 to 1,000 MB/s, up to 14 cores wait for it, and small commits take up to 4.6 s |

878c1505 began healing only after 19 s, and spread the rebuilds' starts over 7 s. Its longest read was 0.15 s, so **reads are worse there now.** Fewer rebuilds at once, where there is no idle class, is the first thing to try.
