# sys.tables began at the last rebuild

**Found by** model testers of history and of SQL.

**How it showed.** `oldest_delta` and the cold totals left out readable history. A repeated `load --label` said that the table had been dropped, and
advised loading again.

**Cause.** The row described the latest generation, and `load` compared its label's delta with `created_delta`.

**Fix.** The row describes the [`LogicalTable`](../one-identity.md).

**Test.** `TableIdentityTest.sysTablesDescribesTheWholeHistory`.
