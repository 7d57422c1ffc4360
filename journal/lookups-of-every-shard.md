# Lookups that ask every shard

## The problem

A lookup by index, or by a key's first column without `shard_by`, asks all 64 shards. They had been measured at 8,254 and about 6,000 a second, against goals of
10,000 with a p99 under 5 ms, and 20,000. **Most of that miss was the measurement:** the machine had been crowded, and the compilers had not finished.

## What was built

| Change | Profile before | Gain by itself |
| --- | --- | --- |
| Shards that lie alike share one ranking of their copies, and the message has two arrays in place of 64 records | 21% of the gateway's time went to starting the lookup | 11% afterwards. On four cores, 144 µs a lookup became 99, with other changes of that day and a smaller table |
| A filter over the index entries that are still on the heap | Beside writes, 20% of a row node's time went to `Index.find` | 28,500 to 33,400 a second; row nodes 282 to 202 µs |
| A copy applies out of turn once lookups have read through 64 of its unapplied changes | 14% went to reading them, on a starved machine | None at this rate of writes: 32,500 |
| If some shards changed while the latest delta was being proved, only those are asked again | | 32,500 to 36,200; gateways 155 to 132 µs, row nodes 212 to 179 |

The last three were switched on in turn, for 3 s each, with 32 connections looking up 2 million rows beside 500 one-row writes a second. We kept the one without a
gain because it is what bounds the cost: without it, a lookup reads every change of the last 300 ms, however many there are.

We came to those three by trying lookups beside writes on four cores, where 9,600 a second fell to 400. Writes took most of those cores, so the fall overstates it,
but a row node's time for a lookup had grown tenfold.

## Figures

The default cluster on a quiet machine of 32 cores, with `pgbench -M prepared`. Each lookup by index checked that its row had the right key.

| Read | A second | p50, p99 in ms |
| --- | --: | --- |
| A unique text column of 50 million rows, 10,000 a second offered, six runs of 4 or 5 s | All | 0.7 to 0.8, 1.5 to 2.9, but for the first |
| The first of those runs, on nodes that had never done one | All | 0.8, 160 |
| The same, flat out from 32 connections | 33,600 | 0.8, 2.6 |
| 2 million rows beside 500 writes a second, 10,000 offered | All | 0.7, 2.1 |
| An invoice's lines among 6 million, from 64 connections | 39,000 and 45,700 | 1.3 to 1.5, 3.1 to 3.9 |
| The same beside 500 writes a second | 34,400 | 1.7, 4.5 |

## Not built

- **Answering on the network thread when every filter says no.** Waking threads is 30% of a row node's time, and this would spare it on the node without the row. It needs a
  second way into each engine, and the goals are met without it.
- **One filter for all of a node's shards.** A shard that lacks the value now costs about 1 µs by index.
