# A change of key was checked beside the row's old values

**Found by** a model tester of feeds. With a foreign key on `(org, team)` and `org` in the key, `UPDATE person SET org = 2, team = 7` at the source stopped `ingest` for good, with an error about a row that the source never had.

**Cause.** The `UPDATE` that moves a key set nothing else.

**Fix.** If that is refused even in a delta of its own, it is tried with all of the create's values. They are not set at once, since in a [renumbered tree](renumbered-tree-stops-ingest.md) they name keys that are gone.

**Cost.** The records around each such change are halved until it is alone, which takes several deltas.

**Since replaced.** A table that Debezium feeds [is a replica](../debezium-tables-are-replicas.md), and its foreign keys are not enforced. That ends this kind of bug, and the patches for it are gone.
