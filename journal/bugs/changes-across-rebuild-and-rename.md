# changes() across a rebuild and a rename left out deletions

**Found by** a model tester of history.

**How it showed.** It listed every living row, and no deleted one.

**Cause.** It noticed the rebuild only if some table had today's name at the first delta.

**Fix.** It asks the [`LogicalTable`](../one-identity.md), and gets 42P01 as without the rename.

**Test.** `TableIdentityTest.changesAcrossARebuildAreRefusedUnderAnyName`.
