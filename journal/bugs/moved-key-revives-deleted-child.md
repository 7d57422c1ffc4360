# A parent's change of key can keep a child that the source deleted

**Found by** a model tester of clients. The source deleted line (1, 2), and then renumbered invoice 1 to 10. The invoices were ingested first, and the table kept a line (10, 2).

**Cause.** `ON UPDATE CASCADE` gives the child a new key while its own topic still has a delete for the old one. That delete finds no row, just as after a cascade of its parent's delete.

**Open.** Three ways were weighed, and none was built:

| Way | Why not |
| --- | --- |
| The child's `ingest` asks what became of a row that it misses | Only a scan of the table's history tells, and every cascaded delete would need one |
| The parent's change is a delete wherever all that it reaches has events | It would lose the rows of tables that are not ingested, and children's large values |
| The parent's `ingest` stops if a child's key would change | It would stop at every such change, even with the child's topic level |

What it needs is one order for the topics of related tables.

**Test.** `FeedsTest.aChildsDeleteHoldsThoughItsParentsLaterChangeOfKeyWasIngestedFirst`, expected to fail.
