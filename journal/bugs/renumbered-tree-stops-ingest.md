# One statement that renumbered a tree stopped `ingest`

**Found by** a model tester of clients, with `UPDATE a SET id = id + 100` at a real Debezium's source.

**Cause.** The source cascades at the end of its statement, so a child's create still names its parent's old key, and a later event mends that. Here each move had cascaded at once, and each create was a statement of its own.

**Fix.** Within a delta, moves go ahead of the upserts of other rows, which then share a statement (`KeyMoves.movesFirst`). Upserts from before the first move go back ahead of it if one of their rows is moved too.

**Since replaced.** A table that Debezium feeds [is a replica](../debezium-tables-are-replicas.md), and its foreign keys are not enforced. That ends this kind of bug, and the patches for it are gone.
