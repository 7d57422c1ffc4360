# Where the time goes on real machines

[The main job's table](where-the-time-goes.md) is of one machine that stands for four. These questions, written before the runs, need machines that share nothing.

| Question | Answer |
| --- | --- |
| Do the simulated machines' figures hold on four real ones? | **No.** A delta took 9.1 s, not 4.2, and a read's p99 was 475 ms, not 3. These machines are much worse ones: their hosts took up to half of a machine's time, and a bare round trip's p99 is 18 ms |
| Does a delta's cost stay flat at three billion rows? | **For nine machines in ten.** They had applied it after 2.6 s, against 2.7 s on a small table. The slowest machine did not keep up once merges ran: the median is 3.5 s and the worst 11.2, against a goal of 3 |
| What does a loss of power in mid-delta cost at that size? | Reads through the other gateways never waited 0.5 s. **The delta took 274 s to reach all four engines, against a goal of 30,** and the next two took 176 and 162 s |

Nothing was lost, no answer was wrong, and no node crashed. Each figure is from one run.

## How it was measured

The machines are virtual, with 4 GB a core, TLS and default settings. Traffic goes through tunnels on their own cores, so it is slower than on a real network. Their processors differ by up to a factor of two.
Phases come from the nodes' milestones (`ISOCHRON_TIMELINE`), with the clocks' offsets measured and taken out; they drifted by under 0.03 s. A machine has finished a phase when all its nodes have. Cores, links and disks were sampled every 0.1 s.

| | Four servers | Three billion rows |
| --- | --- | --- |
| Commit | 10f31916, before the larger first flush | 87f907f1 |
| Servers, each with a gateway and all four engines | 4 of 6 cores; three have a catalog member | 32 of 8 cores, and 3 of 4 for the catalog |
| Clients | One of 8 cores runs `isochron load` and `pgbench` | `bench fleet`: 10 of 6 cores send, and 4 read |
| Data | 50 million rows; ten deltas of 10 million | 60 tables, one of 3 billion rows; forty deltas of 10 million, back to back |
| Reads, 20,000 a second | On 256 connections, since the usual 32 carry only 7,600 here. Timed from when they fell due | On 1,024. Timed from when they were sent |
| First load | 17 s | 309 s. In it 37 parts were sent again, each after its gateway "stopped answering"; we did not find out why |
| Checked | Totals of all 11 versions on each engine, and 200 rows after each delta | 19.9 million reads; at the very end, the checksums of all 60 tables on each engine |
| Bare TCP, MB/s | 770 from the client. 350 from each server when all send, and 260 from the slowest | 8,100 in all when all send. A server alone with its peers sends 233, and the slowest 75 |
| A bare disk, written and synced, MB/s | 910 to 4,200 | 660 to 4,100 |
| A bare round trip at rest | 0.9 to 1.4 ms | About 2 ms |
| At 20,000 a second: median, p99, ms | An echo 5.0, 18. A two-hop relay 9.1, 27 | A relay 5.5 to 6.4, and 47 to 76, by client |

The three billion rows filled 67 to 79% of the servers' disks. Healing needs most of the rest, so we did not try fewer servers. Each had 16 to 19 GB of files, and 13 GB of memory to cache them.

## The limit

It is counted as for the simulated machines, with no time taken by hosts.

| | Four servers | Three billion rows |
| --- | --- | --- |
| Sending | 1.35 s: 1.04 GB of text over the client's link. The 470 MB that each server receives take as long | 0.31 s: the 2.5 GB that the servers receive, at 8.1 GB/s |
| Applying, at an estimated 0.6 µs a row | 0.27 s | 0.03 s |
| **A delta** | **1.6 s** | **0.35 s.** The slowest link needs 0.6 s for an equal share |

## The table

The middle column is a table of 50 million rows on the 32 servers, in its deltas 16 to 25.

| | Four servers | 32, small table | 32, three billion rows |
| --- | --- | --- | --- |
| A delta, in all four engines: median, worst, s | 9.1, 14.6 | 3.2, 4.1 | 3.5, 11.2 |
| Over the limit | 5.7, 9.1 | 9, 12 | 10, 32 |
| Reads during the deltas: median, p99, ms | 10.6, 475; from when they were sent, 6.9, 58 | 18, 92 | 11, 77 |
| Reads at rest | 4.1, 22 | | |

Seconds until half, 90% and all of the servers had finished, as medians over the deltas. With four servers, 90% is all.

| Phase | Four servers | 32, small table | 32, three billion rows |
| --- | --- | --- | --- |
| The first rows are parsed | 0.99 | 0.65 | 0.43 |
| Parsed | 3.10, 4.79 | 0.89, 1.39, 1.60 | 0.63, 1.53, 1.61 |
| Received. A commit does not wait for every holder | 5.33, 6.82 | 1.98, 2.05, 2.12 | 1.83, 1.87, 2.02 |
| Sealed | 5.95, 6.23 | 2.26, 2.29, 2.40 | 2.04, 2.08, 2.22 |
| Committed | 6.25 | 2.46 | 2.26 |
| Applied | 7.87, 9.09 | 2.58, 2.73, 3.19 | 2.39, 2.56, 3.50 |

The share of the servers' cores, in percent, until 90% had applied it. The reads' work is in it. "Tunnels" is all busy time outside the nodes; it is a remainder, and too low on a machine that loses much time to its host.

| | Four servers | 32, small table | 32, three billion rows |
| --- | --: | --: | --: |
| Computing | 29 | 16 | 20 |
| The nodes in the kernel, for sockets and files | 11 | 6 | 6 |
| Sending: tunnels | 13 | 8 | 10 |
| Idle, with a wait for the disk | 0 | 0 | 1 |
| Idle | 31 | 51 | 50 |
| Taken by the host | 15 | 19 | 14 |
| A server receives, as a share of its bare rate | 16 | 11 | 12 |
| Its disk is busy | 5 | 4 | 9 |
| The nodes' CPU-seconds a delta, until then | 90 | 152 | 176 |

## Why the last were last

**Four servers.** One machine lost 42% of its time to its host, and the others 3 to 9%. It was the last to parse in eight deltas, and to apply in six. The first five deltas, in which it lost about half, took 10.1 to 14.6 s.
The other five took 6.3 to 8.1 s, though by then more code was compiled too. It was given as many rows to apply as the others, and they waited for it. Reads filled all 256 connections at times, which is most of their p99.

The same files were then loaded again, so these deltas have more updates:

| | A delta: median, worst, s | Reads: median, p99, ms | Taken by hosts |
| --- | --- | --- | --: |
| Readers on a machine of their own, ten deltas | 6.0, 9.6 | 10, 373. In seven deltas the p99 was 29 to 79 | 11% |
| No readers, five deltas | 4.4, 5.1 | | 7% |

At rest the reads take 30% of the servers' cores, half of it in the tunnels. Flat out they reach 37,000 a second, against 85,000 on the simulated machines.

**Three billion rows.** One machine was the last in 39 deltas of 40. Its host took 56% of its time, and it was idle for 9%. Two others lost half of theirs, and 18 under a tenth.
That machine also kept its column engine on a volume of its own, for the test below, which may have slowed it further.

| Deltas | Committed, s | 90% have applied | All have | Written until the 90%, GB |
| --- | --: | --: | --: | --: |
| 1 to 20 | 2.19 | 2.49 | 3.28 | 3.9 |
| 21 to 40 | 2.53 | 2.79 | 4.22 | 7.8 |
| 44 to 70, after the loss below; the slow machine has back only some of its copies | 1.98 | 2.23 | 2.79 | 3.7 |

Before the commit, half of the cores and most of each link are unused. Half of the gateways have parsed their rows after 0.6 s, yet half of the holders receive their last ones only at 1.8 s.
We did not separate the causes: slow gateways, 40 streams on 32 gateways, and the pacing, which logged late echoes. The first 0.4 s and some of the last 0.4 s are the benchmark's clients, which meet through small commits.

## A machine loses power

The slow machine was cut off and lost power about a second after a delta's commit, before it had applied it. Only its column engine's files lost their unsynced writes. It was started again 92 s later.

| Seconds after the loss | |
| --: | --- |
| 1 | The leader finds it silent. The 32 reads on connections to it fail. No other read fails or takes 0.5 s, and during the healing their median and p99 are 12 and 54 ms |
| 2 | Its eight copies of the large table begin to be built on eight other machines |
| 35 to 48 | Its copies of the other tables are made again |
| 117 to 160 | It serves again, and its row, column and analytic copies catch up. Its memory copies replay ten deltas, until 315 s |
| 216 to 270 | The eight new copies have their latest rows |
| 270 | `await_applied` returns for that delta |
| 446 | It returns for the next one. A new memory copy applies nothing while it fetches its history |
| 448 to 605 | One memory copy is moved back to the slow machine. The third delta cannot be sent until just then; we think that some clients' `await_applied` waited for that move |

**All eight copies were read from one machine,** at 58 MB/s together, while the other 30 sent next to nothing. A table's shards lie on groups of four machines, with the engines in rotation, and a rebuild prefers its own engine's family.
So every copy of one machine has its source on the same other machine. Here that one lost half of its time to its host. Each rebuild also asks for one page at a time.
At the bare rates a copy of about 1.5 GB needs 7 s if each has a source of its own, and 50 s from one.

## What stands in the way

- **Healing has one source.** Spread a machine's shards over different partners, and read a copy in ranges from all its holders at once.
- **`await_applied` waits for a successor** even when the copy that it replaces is back and current, and seemingly for a mere move.
- **The slowest machine sets a delta's time,** and keeps an equal share: it was never far enough behind to count as ailing.
- **On 32 servers the machines mostly wait** before the commit. That needs a change in how they coordinate, and not less work for a row.
- **The reads' goal of 2 ms cannot be tested on these links.** At rest, reads are no slower than a bare relay. During a delta on 32 servers their p99 is within twice that of a relay at rest; on four it is not.
