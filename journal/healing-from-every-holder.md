# Healing from every holder

## The problem

At three billion rows on 32 machines, [a lost machine kept a delta out of some engines for 274 s](where-the-time-goes-on-real-machines.md#a-machine-loses-power), and the next two for 176 and 162 s. The goal is 30.

| Cause | Now |
| --- | --- |
| Shards were dealt to fixed groups of four machines, and a rebuild read from its own family. So all eight copies had one source, which was slow | Partners are mixed, and a copy that is waited for reads from all three holders |
| A rebuild was one scan, so one core of its source | Five ranges at a time |
| The history came by building the whole copy a second time, while it applied nothing. That history was under a tenth of the copy | It is added in place, beside applies and checkpoints |
| `await_applied` waited for a successor though the old copy was back, and for a move | [Either copy will do](bugs/await-applied-passes-over-a-copy.md) |
| A rebuild ran to its end after its copy had been given up | It ends at the next batch |

## Ranges

An engine builds a copy from one ordered stream, so ranges that come side by side must wait in memory. They are therefore short: a quarter of a merge's memory, at most 16 MB.

| Where to cut | Verdict |
| --- | --- |
| By hash, as shards are | Every source would read the whole copy |
| By a scan of keys, as exports are | One more pass on one core, before anything can begin |
| Three long ranges, each written as a run of its own | Also builds on three cores. But runs are ordered by delta and not by key, so both families would need new rules for merges and lookups. Not built |
| **By the first keys of chunks and sections** | Chosen. They are in memory already. The bytes of a row come from the scan's first pages, and a range that turns out too large just waits for the reader |

Each range goes to the source with the fewest under way, so a quicker one gets more. That alone is not enough, since the reader needs them in order: one slow source would hold up all five. A source that
keeps the reader waiting three times as long as another's last range took loses its ranges, and rests for 1 s, then 2, up to 30.

## A copy from three engines is no witness

[Families](families-of-engines.md) are why a rebuild kept to one source: a column copy that is built from the row engine repeats that family's mistakes, and then outvotes the right analytic copy.

| Option | Verdict |
| --- | --- |
| Only the own family | One machine for each copy, and no way round a slow one |
| Any holder, and accept it | Brings that bug back |
| Have the own family check each range as it comes | The slow source is in the way again |
| **Any holder, and compare with the own family afterwards** | Chosen. Until then the copy has no vote and counts for no safety. If they differ, it is built again from its family |

The comparison is the scrub's digest, on both sides. It costs more than the build itself, since it hashes each value. Nobody waits for it but the strike-off.
Copies that nobody waits for still come from their own family, in ranges.

## History in place

[We had passed this over](healing-by-need.md#the-latest-rows-first) as needing a call in nine engines. It needs two: both families keep ended versions in runs of their own, and real servers' copies are built in one go anyway.

| Option | Verdict |
| --- | --- |
| A second copy that is built beside the first, catches up from it and takes its place | Sends every row twice, and needs twice the room |
| One upkeep call | No checkpoint until it ends, so stages would pile up |
| **Write the run beside everything, and adopt it as an upkeep call** | Chosen. Only the floor must stand still meanwhile. The row engine's indexes are built again |

## Partners

A tie-break in the dealing would have been less code, but a greedy choice can leave a round's last shard with two copies on one machine. So a new table is dealt as before, and its shards then trade holders at random wherever
neither gets worse. On 32 machines, each shares shards with over 11 others, and not 3. With four machines and four engines no trade is possible, nor needed. Older tables keep their groups, and have three sources.

The price: there are 64 sets of four machines whose loss at once would lose a shard, and not 8, of 35,960. Each such loss would cost an eighth as much.

New copies were also chosen engine by engine, so all four engines could pick the same machine. They now count the machine's copies.

## On one host

Twelve million rows in four shards and deltas of 1.2 million, on four loopback machines with two engines each and no readers. The leader's was frozen 0.7 s into a load. The host's 28 cores had a load of 100 to 190, so
only the CPU says much, and each line is one run. The steps were not timed one by one, and the full-size main job was not run.

| | A usual delta, acknowledged, s | That delta: acknowledged; in all engines, s | Its CPU, s | Until every copy is whole: seconds; CPU, with two deltas |
| --- | --- | --- | --- | --- |
| Before | 3.4 to 4.4 | 6.8; 19.6 | 63 | 37; 99 |
| Ranges from all holders, and history in place | 3.1 to 5.9 | 5.0; 11.6 | 43 | 27; 94 |
| And pages unpacked ahead; another machine was lost | 2.5 to 5.5 | 4.2; 13.1 | 48 | 23; 83 |

In the second run's profile, for each sample of building there were 3.5 of the sources' scans, history included, and about 7 of digests, of which the periodic scrub had some. Unpacking was over a third of the one thread that builds, so other threads now do it. That gain has not been shown by itself.

## On real machines

**The question, written before the run:** at about 95 million rows a machine, is a delta in all four engines within 30 s of a machine's loss? One host cannot say, since its "machines" share cores and have no links between them.
Eight servers with 16 shards have eight copies each, as the 32 had. They have fewer machines to share the work, so it is the harder case.

**No: it took 41 s,** against 274. The disks had room to heal only 680 million rows, so 85 million a machine and 42 million a copy. It is one run, at about 9f7d7142, on servers of 8 cores with deltas of 2.5 million back to back and 5,000 reads a second.

The leader's machine was cut off. We had meant that to fall in mid-write, but it came 10 s before the first one. Nothing large is rebuilt until a shard is written, so the times are from that write's start.

| Seconds | |
| --: | --- |
| 3.5 | It is acknowledged, where 1.4 to 2.3 is usual. Eight rebuilds begin, on seven machines |
| 20, 32 | The row copies have their rows |
| 26, 27 | The column copies |
| 26, 36 | The analytic copies. The later one's host took five of its eight cores |
| 37, 41 | The memory copies. `await_applied` returns |
| 38 to 61 | Each copy has been compared and has its history, 15 to 24 s after its rows |

The next 21 deltas were in all engines after 1.3 to 2.9 s, half of them while history was being fetched. Before, the next two took 176 and 162 s. No read failed or took over 0.25 s from that write on; 466,000 were checked, and the four engines' checksums at the end.
All seven machines sent, at up to 150 MB/s, and the one that its host starved sent least. Hosts took up to 5.3 of a machine's 8 cores, and 1.5 of a typical one's.

**What is left** is, we think, the one thread that builds a copy: 17 s for 42 million rows on the only undisturbed machine, with its other cores half idle. The memory engine then reads its new file back into memory on that same thread, which
would explain why its copies came last. Neither was profiled there. The next steps are to fill memory in the first pass, and to build ranges as runs of their own. A table with more shards has smaller copies, on more machines.
