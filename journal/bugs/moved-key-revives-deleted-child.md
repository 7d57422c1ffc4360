# A parent's change of key can keep a child that the source deleted

**Found by** a model tester of clients. The source deleted line (1, 2), and then renumbered invoice 1 to 10. The invoices were ingested first, and the table kept a line (10, 2).

**Cause.** `ON UPDATE CASCADE` gives the child a new key while its own topic still has a delete for the old one. That delete finds no row, just as after a cascade of its parent's delete.

**Fix.** The child's `ingest` now stops at that delete, saves nothing of it, and names the remedy. So it does at the child's own change to a key that no cascade has given.
It reads the key's versions, and sees whether the last that its own events can have made was ended by a delta that wrote the parent and changed keys of the child (`CascadedKeys`).
To make that unambiguous, the parent's `ingest` puts its changes of key and its deletes in different deltas, if it can see such a child.

| Other way | Why not |
| --- | --- |
| The child's `ingest` deletes the moved row | The history does not say which of several like rows it became |
| The parent's change is a delete wherever all that it reaches has events | It would lose the rows of tables that are not ingested, and children's large values |
| The parent's `ingest` stops if a child's key would change | It would stop at every such change, even with the child's topic level |

**Cost.** Such a child reads its history for each 500 deletes, and its parent takes a delta wherever deletes and changes of key alternate.
It also stops where the miss would have done no harm, as when the source later inserts a row with the moved one's key.

**Since replaced.** A table that Debezium feeds [is a replica](../debezium-tables-are-replicas.md), and its foreign keys are not enforced. That ends this kind of bug, and the patches for it are gone.
