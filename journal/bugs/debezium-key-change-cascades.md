# A change of key at Debezium's source deleted rows by `ON DELETE CASCADE`

**Found by** a model tester of clients. In a tree of rows, the grandchildren of a renumbered row were gone for good.

**Cause.** The change comes as a delete and a create. The source has events for the rows that refer to the key, but none for those that refer to them, or to a unique column.

**Fix.** In a table whose delete actions reach such rows, an `UPDATE` of the key precedes the two halves (`KeyMoves`). [A delta may end between them](key-change-across-deltas-stops-ingest.md). If the row still has its old key at the delete, `ingest` stops.

`pg_constraint` omits the foreign keys of tables that the user cannot see. So the gateway itself says whether a table's deletes reach that far (`ForeignKeyTies`, tested in `RolesTest`). A gateway of format 3 cannot.

**Cost.** In such tables a change of key takes four statements and needs `SELECT`.

**Since replaced.** A table that Debezium feeds [is a replica](../debezium-tables-are-replicas.md), and its foreign keys are not enforced. That ends this kind of bug, and the patches for it are gone.
