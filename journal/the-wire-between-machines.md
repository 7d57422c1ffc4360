# Bulk bytes and reads on one wire

## The problem

On 16 machines a read's p99 was 33 to 55 ms during a delta, and ten deltas at once put reads seconds behind. Neither cores nor disks were used up.
The machines have 8 cores, TLS, a round trip of 2 to 3 ms and a tunnelled network. [Performance](sixty-four-machines.md#three-billion-rows-on-64-machines) has today's figures.

## The floor

We first measured a bare two-hop relay and a bare bulk copy, with none of our code.

| | Relay's p99, ms |
| --- | --- |
| At rest | 7.5. On a second, slower set of machines 14 to 19 |
| Beside an unbounded copy | 37 |
| The copy paced | 26 |
| The copy with send buffers of 64 KiB | 13 to 18 |
| At rest, 40,000 requests a second from each client | 42 to 52 |

The copy ran at 82 to 278 MB/s a server on the second set. So the tail is a queue in the network, and a client's packets bound its reads.

## Bounding the bytes in flight

That suggested tight windows: a `SendWindow` shared by a process's large requests (`8752e0f`), and small receive buffers for COPY. All rows are of the second set,
with 296 million rows and 20,000 reads a second.

| Build | Applied everywhere, s | Read p99 in a delta, ms |
| --- | --- | --- |
| c05cd8d, two runs | 2.8 to 3.7, and 3.1 to 4.1 | 33 to 55 |
| Both bounds | 3.8 to 5.7 | About 31 |
| Neither | 2.7 to 3.8 | 57 to 67 |
| The send window alone, 512 KiB | 4.0 to 5.4 | 44 to 55 |
| The receive buffers alone | 3.1 to 4.1 | 45 to 69 |
| Both, at 1 MiB and 2 MiB | 3.2 to 4.5 | 41 to 54 |
| Neither, and a stream's first 12 MB shipped early (chosen) | 2.2 to 4.2, median 2.9 against 3.6 | 31 to 200, with one reading client saturated |

With both bounds, ten deltas at once took 35 s against 11 to 22. The bare copy had misled us: it keeps a small window full, while our streams wait for a parser
and a receipt in turn. The bounds cost 40% of a delta's time and still missed twice the relay's p99, so `d726f119` removed them. Letting twelve probes of the catalog overlap gained nothing.

## What was left

[Pacing by echoes](pacing-by-echoes.md) came after this. The seconds that reads took beside ten deltas, here and above, were mostly
[the clients' own queue](clients-that-timed-themselves.md).

- A delta takes 0.8 of c05cd8d's time at the median, and no less at the worst. The goal was 0.6. The clients send 1 GB of CSV, and every row then crosses the wire
  to four engines. A loader that parsed and sharded for itself would save the first hop.
- With ten deltas at once, small commits keep a p99 of about 150 ms, where c05cd8d had up to 1.9 s. Reads have 1.3 to 2.7 s, against a goal of 50 ms.
- On 64 machines, ten clients cannot offer 200,000 reads a second, as the relay shows. We learned that too late to add clients. The gateways' own p99 was about 50 ms.
- Loading ran at 18 million rows a second on 64 machines, where an earlier set of machines gave 26. We did not run c05cd8d on this set, so a regression is not excluded.
