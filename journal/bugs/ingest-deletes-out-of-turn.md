# Two of `ingest`'s deletes could cascade to rows that the source kept

**Found by** a model that was mending changes of key, by reading. A model tester of clients showed the second with a real Debezium: a renumbered row lost its grandchildren.

**Cause.** With over 64 partitions, only each row's own records kept their order. So a parent's delete could pass the record that gave its child another parent.
And where Kafka had compacted away the delete of a change of key, its tombstone was applied as a plain delete.

**Fix.** In a table whose delete actions reach far, deletes and changes of key keep their places among the other records (`SeriesOrder`). Such a tombstone counts as the delete that it stands for, so `ingest` stops if the row is still there.

**Cost.** With over 64 partitions, such a table takes more deltas where deletes and other records alternate.

**Since replaced.** A table that Debezium feeds [is a replica](../debezium-tables-are-replicas.md), and its foreign keys are not enforced. That ends this kind of bug, and the patches for it are gone.
