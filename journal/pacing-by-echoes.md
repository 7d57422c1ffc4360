# Pacing bulk rows by echoes

## The problem

A row crosses the wire five times: as 105 bytes of CSV to a gateway, and as 36 packed bytes to each of four holders. The packed form
is within 6% of what Zstandard makes of it, and stock clients send CSV, so we left the bytes alone.

TCP fills whatever queue a network has, once for each connection. Ten writes bring a gateway some twenty COPY streams, and the slowest machine
gets a window of 2 MB or more from every gateway. Lookups wait behind all that. [Fixed small windows](the-wire-between-machines.md) had cost 40%,
because they were opened by receipts that also waited for parsers and disks.

## Options

`WirePaceTest` is the model: eight gateways send five seconds' worth to eight machines, one of which has a slower link. "Time" is over what that link
needs, and "wait" is its queue's p95.

| Design | Equal links of 200 MB/s: time, wait in ms | One of 80 MB/s | Verdict |
| --- | --- | --- | --- |
| The gateway's one window alone | 1.00, 36 | 1.00, 1,650 | Before |
| One rate a gateway, cut by any late echo (d5751cb9) | 1.3, 20 | Not reached; at 35 MB/s 1.00, 2,350 | One jittery machine slows all |
| A rate for each machine (4e72ca46) | 1.37, 24 | 1.26, 830 | A rate goes on sending while its echo is stuck |
| Stop while an echo is overdue, then rest (not kept) | 2.2, 210 | 1.9, 430 | All gateways resume in one burst |
| A window for each machine, opened by echoes, with a rest below one message (4a9b8a70) | 1.00, 25 | 1.00, 22 | Chosen |

Our first guess was that rates would be gentler than windows. They only work once they are nearly right, and a delta is over by then. A rate for COPY's
sockets failed likewise, with a wait of 270 ms at 35 MB/s, where the same window gives 38.

A rest of twice the excess delay gave 1.03 and 52 ms at 35 MB/s, and of five times 1.13 and 46. It is three times.

Admitting only one or two writes at a time was not built. It cannot tell a slow client from a full link, and one write can fill a link too.

## With real sockets

Network namespaces on one machine of 32 cores, with TLS: four servers of a gateway and one engine, behind `tbf` links of 150 MB/s. The memory engine's
had 80. There was no added delay. `pgbench` made 3,000 reads a second. A lone write had 2.5 million rows, and each of the ten 1.25 million. One run each.

| | Lone write, s | Its read p99, ms | Ten at once, s | Their read p99, ms |
| --- | --- | --- | --: | --: |
| No pacing | 3.3, 3.2, 3.3 | 78, 189, 60 | 14.1 | 755 |
| A wait of 15 ms tolerated | 7.0, 4.4, 3.7 | 55, 34, 37 | 12.6 | 78 |
| 40 ms for a lone write, and 10 while several are open (chosen) | 3.0, 3.1, 3.2, 3.2 | 46, 75, 81, 71 | 13.4 | 57 |

We did not find why the second row's first write took 7 s; other programs were running as that run began. An echo waits in both directions, so a full
link outward also narrows the way in, which may explain the rest. One-way delays would avoid that, at twice the wait. They were not tried.

[The wire](the-wire-between-machines.md) has the run on 16 machines.

## What it costs

- A gateway sends 250 echoes a second while rows flow, and about one more for each message of chunks.
- Any delay is taken for a queue, a starved processor's too. At least 20 MB/s still go into each machine.
- A way that becomes longer is taken for a queue for five to ten seconds. In the model, 20 ms more made that machine's share take 2.3 times as long.
  A machine that was 30 ms away from the start took 1.3 times, while its window grew. Commits do not wait for one such holder.
- Rows that a node fetches from its peers, and scans' replies, are not paced.

## A starved gateway

Every echo of a gateway that waits for its cores is late, so it held its clients back although that made no lookup quicker. It now tolerates three times the mean lateness of its own timer, if that is
more than the usual wait. In the model, with timers and echoes each up to 60 ms late, its intake took 1.2 times what the link needs, against 10.8, and the queue's p95 was 119 ms.
That was not tried on real machines. A starved receiver is still taken for a full link.

## A queue in bytes

40 ms was chosen for links of 35 to 245 MB/s. What keeps a link busy is a message from each sender in its queue, so the tolerated wait is now that many bytes at the rate of the last 0.1 s (`Tolerance`).
A gateway that holds back too much measures a lower rate and tolerates more, so it cannot starve itself. In the model, with one write and round trips of 0.2 to 0.7 ms:

| Links, MB/s | Chunks' wait, ms: before, after | COPY's wait, ms | Time, at worst |
| --: | --- | --- | --: |
| 35 | 56, 56 | 60, 65 | 1.00 |
| 120 | 54, 32 | 40, 14 | 1.01 |
| 300 | 34, 14 | 38, 5 | 1.00 |
| 1,200 | 26, 3 | 14, 1 | 1.01 |
| 3,000 | 11, 1 | 5, 1 | 1.02 |

At first COPY took 1.24 times as long on the fast links, since its window opened only with the echo of each 4 ms tick. Echoes now follow each other while clients are held back. On slow links
that lengthened the queue to 87 ms, so it is done only where the tolerated wait is under two ticks. None of this was timed on real links.
