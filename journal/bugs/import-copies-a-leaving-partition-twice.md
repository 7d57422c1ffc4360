# An import copied a partition twice while it was being detached

**Found by** cancelling a `DETACH PARTITION CONCURRENTLY` in the source, and then importing.

**How it showed.** The partition's rows were in a table of their own, and also in the parent, where the source no longer shows them.

**Cause.** `pg_partition_ancestors` said that the table had no parent, while `pg_inherits` still listed it, with `inhdetachpending`.

**Fix.** Both questions are answered from `pg_inherits` at the snapshot, without the pending rows.

**Test.** `ImportTest.aPartitionThatIsBeingDetachedIsCopiedOnceAndSharedSequencesAreKept`.

**Cost.** None.
