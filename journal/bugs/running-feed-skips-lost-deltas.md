# A running `ingest` or `load --delta-size` passed over deltas that the cluster had lost

**Found by** a model following a tester's lead. After a restore at the same address, `ingest` went on with the next record, and those of the lost deltas were never applied. A recovery or a failover loses deltas in the same way.

**Cause.** Both kept their place in memory, and connected again without looking whether the cluster still had it.

**Fix.** Each write first looks for the labels that it follows, in its own transaction. `ingest` then starts over from the stored offsets, and looks every 5 s while it is idle too. `load` fails with 72000, and its rerun loads what is missing.

**Test.** `FeedsAcrossLossTest`.

**Cost.** Up to three lookups of labels in each delta of `ingest`, for each 64 partitions.
