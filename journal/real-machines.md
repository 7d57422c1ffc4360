# Runs on separate machines

Seven virtual machines held the 13 default nodes, set up as `docs/operations.md` says, with TLS and a
loop that restarted any node that exited. An eighth ran `./isochron torture --attach` and MinIO as the
cold store. The least round trip was 2 ms, and processors differed by up to a factor of two. A power
loss killed the processes and dropped their unsynced writes. Any sync there also saves every create and
rename, so these runs cannot show a missing sync of a folder; the simulation can.

## The fault test

| | First run | Second run | Third run | Fourth run |
| --- | --- | --- | --- | --- |
| Commit | c018dea | f1c6af6 with the fix for the bucket's clock | 9f02ede | 754b8ed |
| Cores a machine | 2 | 8, shared with the simulation at first | 2 | 2 |
| Seed, and length | 495380258, 610 s | 831867306, 400 s | 836366011, 660 s | 764108239, 640 s |
| Power loss of all, under load | 5 | 4 | 5 | 5 |
| Power loss of one | 3 | 1 | 4 | 4 |
| Partitions | 1 both ways, 2 one way | The same | The same | The same |
| Every disk at 12 operations a second | 60 s | 80 s | 45 s | 30 s |
| Clocks | An hour ahead or behind, then the other way, then right | The same | The same | The same |
| Full disk | Two machines in turn | One | One, with two engines | One, with a catalog member and an engine |
| Lost disk, with a catalog member and an engine | The machine was destroyed and replaced | Both folders were emptied | The same | The same |
| Writes committed, and of unknown outcome | 5,311 and 511 | 4,813 and 519 | 7,335 and 710 | 6,451 and 565 |
| Reads of the latest delta, and of a named one | 124,065 and 9,842 | 113,432 and 10,765 | 149,403 and 12,508 | 110,195 and 9,964 |
| Archivals and truncations | 168 and 166 | 144 and 110 | 185 and 175 | 185 and 156 |
| Nodes that stopped by themselves | 0 | 0 | 0 | The member on the full disk, once |
| Result | **Failed**: 41 reads got 58030 while clocks were wrong. No other rule was broken | Passed | Passed | Passed |

[bugs-found-on-machines.md](bugs-found-on-machines.md) has the cause, and what slow disks cost. After
a power loss of all, commits resumed within about 20 s on two cores and 10 s on eight.

The member on the full disk stopped when Ratis could not begin a log segment. Restarted, it said that it
waited for room, and it rejoined 5 s after it had some. Commits went on throughout.

## Power loss just after an acknowledgement

At 9f02ede, one psql committed single rows back to back and noted each acknowledgement, while all seven
machines lost power four times. Each time, the last acknowledgement came within 0.1 s of the order to cut
the power. Afterwards each of the four engines had all 839 acknowledged rows.

## A skipped sync

A build of b1777d5 whose `StageFiles` never synced lost power on all seven machines once, after about
190 deltas (seed 198245619). Every machine logged "no peer has the rest of write", and the run failed
after waiting five minutes for the copies to catch up.

## Strangers

| Who | Got |
| --- | --- |
| psql with no password, or a wrong one | Refused |
| psql with `sslmode=disable` | "this server takes only encrypted connections" |
| psql that trusts another cluster's authority | A TLS error |
| A node with another cluster's certificate and secret | No TLS handshake, and no data in its folder |
| A node with this cluster's certificate and another's secret | "the nodes do not have the same cluster secret", and no data |

## The seeded simulation

One JVM a core, on up to 128 cores.

| Commit | Seeds | Failed |
| --- | --- | --- |
| b1777d5 | 900 from 500,000, on one machine | 0 |
| f1c6af6 | 20,096 from 1,000,000, with 1,926,465 deltas and 6,320,992 reads | 2 |
| e1833db | 3,600 from 1,100,000 | 2 |
| 3927642, with the fix | 2,160 from 1,200,000 | 0 |
| f8a5a8c | 2,560 between 1,000,000 and 1,002,879, on one machine | 0 |
| 9f02ede | 20,096 from 1,000,000, with 1,827,555 deltas and 6,470,915 reads | 0 |
| 754b8ed | The same 20,096, with 1,848,759 deltas and 6,737,472 reads | 0 |
| 556a2c5 with the fixes b5dbeb7 and c4e5bb3 | 2,100 from 2,000,000 | 0 |

All four failures were the half-written fence, which showed in about one seed in 6,000. At that rate, the
20,096 at 9f02ede would all have passed about one time in 30. They took under 16 minutes on 32 cores.

## The whole suite on two cores

At 9f02ede, on 2 cores and 8 GB, `./isochron test` took 5 min 51 s to reach `pgwire`, where
[one test](bugs-found-on-machines.md#a-test-needed-three-cores) failed. The four modules after it then passed in
29 min 52 s, 14 of them in `TortureTest`. No single run on two cores has passed from start to end.
