# Rows that an interrupted COMMIT had merged hid a later part's values

**Found by** the model that fixed [resumed commits](resumed-commit-fails-after-settlement.md), by reading, and then shown in one process. A model tester of the core showed it on real ones.

**How it showed.** A `COMMIT` merged a change of some columns with a part's. The write was then resumed and sent a greater part with the same key. It committed with the first part's value.

**Cause.** Merged rows are whole, and are staged as one more statement, so they follow every part.

**Fix.** Their chunks count no changes, which tells them from a statement's. Whoever reads the stage back refuses with 40001 if a part of that shard was opened after them. Had the first `COMMIT` gone on, that part would have rolled the write back too.

**Test.** `ResumedWritesTest.rowsThatAnInterruptedCommitHasMergedHideNoPart`.

**Replaced.** [Merged rows no longer outlive their `COMMIT`](../final-rows.md), so such a write commits with the part. The refusal stays for rows that a gateway of format 4 has merged.
