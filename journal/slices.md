# Reports on several gateways

**The problem.** [The exchange](exchange.md) uses one gateway's cores, so more machines sped up only a report's scans.

## Options

| Option | Verdict |
| --- | --- |
| Shuffle the exchange's partitions between gateways | Not built. Operators choose their method from the rows that they meet, so each choice would need agreement among all gateways, and a lost one would take its partitions with it |
| Always cut a plan into a fixed number of slices | One order and one error on any cluster, but a lone gateway would scan a table many times for nothing |
| **Slice only under an operator that takes rows in any order** | Built. A slice is an ordinary plan at a fixed delta, so any gateway can compute it, or compute it again |

The price is that a table which is not cut by its shards is scanned once for each slice.

Sampling before every join would cost short queries milliseconds. So an operator begins alone, and after 50 ms may be stopped, by the same path as a
cancellation. A subquery's failure is cached, so a subquery must never see that stop: each run has its own `Slices`.

A join skips the rows that cannot match a small input. A slice's inputs are smaller, so it could skip a row whose error the whole query raises. Hence
nothing that can fail may lie under a sliced join. Every query of the comparison with PostgreSQL also runs sliced, with peers that come late and die.

## Figures

The 25 month-end reports over 20 million shipments, in tables of the column and analytic engines, on an idle machine with no stolen time. Each gateway shared four cores with a column node.
Seconds of the second pass, in three alternating runs; all gave the same answers. The build with slices also had two other speed-ups of the executor.

| Gateways and column nodes | Total | Running balance | Join on a reference | Billed twice | Distinct customers |
| --- | --- | --- | --- | --- | --- |
| One of each | 32.4, 34.8, 36.6 | 1.9 to 2.5 | 4.2 to 4.4 | 0.9 to 1.1 | 0.3 to 0.4 |
| Two, before slices (92b335b8) | 32.1, 34.0, 31.7 | 2.4 to 2.5 | 4.0 to 4.5 | 0.8 to 0.9 | 0.2 to 0.3 |
| Two, with slices | 31.2, 34.8, 30.0 | 1.5 to 1.8 | 3.6 to 3.8 | 1.3 to 1.5 | 0.5 to 0.6 |

Twice the nodes are 1.1 times as fast, and the aim was 1.7. Reports whose work is in the gateway gain, and groupings whose work is mostly their scan lose.

The wrong guess was that a scan is a quarter of a row's cost, and that the engine nodes share it evenly. In a cluster of this shape, one column node served 48 of a table's 64 shards. A
table of two engines has a third copy for safety, which `Route` never asked first, and the first copies were not dealt out evenly.

Scans now take all lasting copies in turn (33 and 31 shards), and a grouping that the nodes can do is not sliced. Together these made the warm passes of 28 reports
take 29.7, 26.9 and 23.4 s with one of each node, and 20.5, 18.2 and 17.9 s with two: 1.3 to 1.5 times as fast. The two ran one after the other, on a busy machine.
In the last pass three groupings were still slower with two: billed twice (0.73 against 0.55 s), and two others by a tenth. Still to try: measuring the scan's share for each query in place of `Cut.SCAN_SHARE`.
