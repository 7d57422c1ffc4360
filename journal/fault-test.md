# The fault test

## The checker needs no search

Checking a concurrent history usually means searching for an order. Here every write has a label
and gets a delta number, and every read says its delta. So the checker replays the writes in the
order of `sys.deltas`, compares each answer, and checks real time with one running maximum. Tries
of unknown outcome are settled by their label. The price is that it trusts nothing but also can
blame little: a wrong `sys.deltas` and a wrong engine both show as wrong answers.

## The proxy works on frames

A proxy of bytes can hold a gateway's traffic to the catalog, but then the gateway is silent and
its write is rolled back after 5 s, before a wiped sealer could restart. Frames spell out their
method and their command, so the proxy holds the one commit frame and lets heartbeats pass it. The
product needs no test hook.

## Wrong guesses

- The first run failed on five 0A000 errors. The workload sent an UPDATE after `write_id()`, which
  `docs/writes.md` says is refused. It now sends joined streams last.
- The rule for an absent label first forbade any later commit, and so failed a lawful retry.
- `sealer-wiped` first cut the sealer off from the gateway too. The second seal then never got past
  the handshake, and the case waited out `max_wait`. Now the sealer can be asked, and only the rows
  cannot reach it.

## The longest runs before format 2

| Run | Commit | Checked | Result |
| --- | --- | --- | --- |
| `torture --seconds 1800`, on four shared cores | 9f02ede | 6,654 commits and 133,875 reads, under 71 faults | Passed |
| The same, alone on eight cores | 9f02ede | | **Failed** after 1,030 s: the row engine ran out of open files. That is fixed |
| The same, on a crowded machine | 492812f | | **Failed** after about 1,630 s: a memory node ran out of its 188 MB heap. The cause is not known, and the history was not checked |
| `torture --seconds 960`, the same seed and machine | 556a2c5 with that fix | 8,020 commits and 166,523 reads, under 89 faults | Passed |
| `torture --attach --seconds 660`, on seven machines | 9f02ede | 7,335 commits and 161,911 reads | Passed |
| `torture --attach --seconds 640`, on seven machines | 754b8ed | 6,451 commits and 120,159 reads | Passed |
| 20,096 seeds of the simulation | 9f02ede | 1,827,555 deltas and 6,470,915 reads | Passed |
| The same seeds | 754b8ed | 1,848,759 deltas and 6,737,472 reads | Passed |

The seven machines had TLS and an S3 bucket. In each run they lost power five times all at once and four times
singly, and met partitions, slow, full and emptied disks, and clocks an hour off.
[The journal](real-machines.md) has the details.

## What a failure cost then

`./isochron torture --case stalls`, one run on an idle 32-core AMD EPYC virtual machine: 20,000 point
reads a second and a running load, with one node at a time killed, and then paused, for 8 s.

| Node | Failed reads | Longest read | Longest write to a free table | Its tables are free in |
| --- | --- | --- | --- | --- |
| The catalog's leader | 0 | 0.03 s | 0.92 s | |
| Another catalog member | 0 | 0.01 s | 0.02 s | |
| A gateway (clients of the other) | 0 | 0.03 s | 0.04 s | 6.75 s |
| An engine node | 0 | 0.03 s | 0.03 s | |
| The goal, which all met | 0 | 2 s | 3 s | 10 s |

In one run on the same machine, `--case rebuild` brought a wiped node of 10.6 million rows back in 3.2 to 3.7 s
from the start of its process. That is 2.8 to 3.3 million rows a second, which meets the goal of 2 million.
