# A change of key that spanned two deltas stopped `ingest`

**Found by** a model tester of the core and a model's review, both by reading. If the create was read first and its delta ended there, the table had the row twice, and every run stopped at the delete.

**Cause.** Only two halves in one delta became an `UPDATE`, and only if neither key was used between them. `--max-records`, the interval, a refused delta's halving and a 65th partition all parted them.

**Fix.** `MoveOrder` pairs the halves before deltas are cut, and keeps lines back while one lacks its other. The `UPDATE` comes with the earlier half, so a delta may end anywhere.
If the other half's row has earlier records still to come, as when 1 becomes 7 just after 7 has become 8, their partition goes first. The update takes large values along, so such tables need no history for them.

**Cost.** In such tables a half whose other was applied before a restart, or is gone, holds `ingest` up for 3 to 10 s.

**Since replaced.** A table that Debezium feeds [is a replica](../debezium-tables-are-replicas.md), and its foreign keys are not enforced. That ends this kind of bug, and the patches for it are gone.
