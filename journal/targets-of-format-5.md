# The targets of the release of format 5

Each target, met or missed. [Performance](../docs/performance.md) and the entries named have the methods. "Crowded" marks a figure from a host with several times more work than cores.

## Right answers

| Target | Result |
| --- | --- |
| The bugs known at 878c1505 are fixed, and the older ones stay so | Met: [217 scripts and 108 cases](old-bugs-at-format-5.md), six scripts as adapted copies |
| No known wrong answer | **Missed.** A copy that was rebuilt from another family still votes for its own, so a bug in an engine could spread (`ScrubTest`). Under `newer_by`, a late retry [brings a deleted row back](late-rows.md) |
| Formats 1 to 4 open whole | Met: `ReleasedFormatsTest` |
| An outside record holds every promise, also in a rolling upgrade | No loss, and no wrong row, in [two runs of 15 minutes](record-check-of-format-5.md). They found a wrong receipt check and a needless error, both fixed. After the last fixes every rule held in a run of four minutes without shared memory, with 25,581 commits and 28 faults |

## Reads, on four simulated machines

| Target | Result |
| --- | --- |
| p99 of 2 ms in the worst delta | **Missed**: 5.9, 3.4 and 2.2 ms, from over a second. The median delta has 1.7 when calm. The rest is [untraced stalls](a-lull-between-deltas.md), worse when the host takes time |
| The same on three machines | **Missed**: 4.3 ms, in one run |
| p99.9 of 10 ms | **Missed** in two runs: 18, 26 and 8 ms |
| 130 µs of CPU a read | **Missed**: 435 to 597, with [polling](cores-of-their-own.md) and the end of the warm-up. A read is four packets under TLS |
| 200,000 a second flat out | **Missed**: 51,000 to 92,000, where 878c1505 had 88,000 |
| Reads with no message | Built: [monotonic reads](monotonic-reads.md) and [leases](read-leases.md). Their 1 ms was not timed on calm separate machines |
| Other keys, 2,000 connections, beside reports | Not timed on calm separate machines |
| Fewer paths | **Missed**: [none was deleted](paths-of-a-point-read.md) |
| One host is no slower | Met: worst p99 1.7 to 1.9 ms, against 1.8 to 2.0 |

## The write

| Target | Result |
| --- | --- |
| Worst of ten in 2.2 s | **Missed**: 7.1, 4.2 and 4.3 s, against 6.2, 6.5 and 5.7. It is bound by CPU: about 44 CPU-seconds on 16 cores, of which a third is work on rows. The loader's start takes 0.65 s, and the first delta also compiles |
| A third of the best peer's time | **Missed**: about the same time |
| Forty deltas: 3 s and 320 bytes a row each | Not timed at full size. [A small run](upkeep-without-floods.md) wrote 234 bytes |
| 5 µs of CPU a changed row, without reads | Not timed until quiet. With reads and the loader it is 8.7 to 9.1 when calm |
| Apply at 3 billion rows within 1.5 times | [Met on average, on one shard](stamps-at-three-billion-rows.md): 1.3 times over a day, and up to 1.7 at its end |
| Upkeep of 60 CPU-seconds at 3 billion rows | **Missed**: 61 to 73, from 151; scaled from one shard, crowded |
| `UNIQUE` within twice | **Missed**: 2.1 times |
| 5 of 200 columns within twice | **Missed**: [11 times](shapes-of-a-delta.md), since every engine stores whole rows |
| One host is no slower | Met: 2.2, 2.8 and 1.7 s, against 2.9, 2.5 and 2.6 |

## Failures

All but the first three rows are from small, crowded runs.

| Target | Result |
| --- | --- |
| The leader's machine freezes: acknowledged 1.5 s late | **Missed**: 1.7 s, from 9.5 |
| In all four engines in 10 s | **Missed**: 19.7 s, from 30. [Rebuilding 64 copies](a-lull-between-deltas.md#a-lost-machine) fills the cores and then the disk |
| No read over 0.2 s, no small commit over 0.7 | **Missed**: 1.2 s and 5.1 s. 878c1505 had 0.15 and 8.5, so reads are worse. Met when only the leader's process is lost |
| A dead gateway's table is free in 1 s | Met once and missed once: 0.8 and 1.1 s |
| A member restarts beside a dead one in 5 s | Met: 3.8 to 4.3 s |
| A narrow link costs 1.5 times | Not shown: the noise is as large |
| A slow leader is replaced in 5 s | Met: 0.4 and 2.2 s |
| An ailing machine's shards move in a minute | Met: 31 and 36 s |
| 400 tables heal in 30 s | Met: 16 s. The longest stall was not timed |
| A load never starts over | Met for a lost gateway, but not for one that is cut off from the cluster while the write opens |
| The brief's three hard cases together | Every answer was right at a hundredth of the size. The full-size run was stopped by our time limit among its last checks |

## Small writes

| Target, as our time over PostgreSQL's | Result |
| --- | --- |
| Batches: 2 | **Missed**: 2.2, 2.8 and 2.8, from 55 to 380 |
| `UNIQUE` or a foreign key: 4 | **Missed**: 9.7 and 5.7, from about 100 |
| 64 clients: 2 | **Missed**: 4.2 to 5.4, from 21 to 40 |
| A short transaction: 3 | **Missed**: 8.5 |
| `UPSERT` beside a synchronous standby: 1 | **Missed**: 2.0 to 2.6. All of these wait for [rounds of the catalog](commit-round-trip.md), of about 3 ms |
| The catalog logs results; conflicts go by key | Built |
| An idle leader of 1,000 tables uses 0.1 of a core | **Missed**: 0.15 |
| One record for a table and one resolver; gateways in the feed's tree; the mixed day; 200 nodes | Not begun |

## The audit, and going live

| Target | Result |
| --- | --- |
| Who did it; history across rebuilds; receipts | Built. Sealing costs 20 CPU-seconds for 10 million versions, which is over the allowance if every delta is sealed |
| Erasure | **Not built.** A first version was written, never tested under faults, and lost |
| Safe loads | Built |
| One user cannot starve the others | [Built](sharing-a-gateway.md). Another's report took up to 2.9 times as long, and one short one perhaps 4. The read goal beside such a user is not shown |
| `import` at twice the speed of `pg_dump` | Three times at 30 million rows, and **slower** at 3 million; crowded |
| Greenplum, Iceberg, rotating secrets | Not begun |

## Real machines, the suite and the manual

| Target | Result |
| --- | --- |
| 3 s a delta on 3 billion rows, for 100 deltas | **Missed**: [3.5 s, and 11.2 at worst](where-the-time-goes-on-real-machines.md), in one short run of an earlier build |
| Reads within twice a bare relay's p99 | Met there: 77 ms against 47 to 76 |
| A lost machine's delta in 30 s | **Missed**: [41 s](healing-from-every-holder.md), from 274. Not repeated since copies are built on several threads |
| Twice the machines are 1.7 times as fast | Not timed |
| A suite of 20 minutes | **Missed**: 36 minutes. It is [bound by CPU](steady-suite.md#making-it-shorter) |
| A short manual | In part. The changelog went from 17,800 words to 2,200, and the README from 2,500 to 1,600. The pages for users have 58,000 words, and the internals 17,000 |
