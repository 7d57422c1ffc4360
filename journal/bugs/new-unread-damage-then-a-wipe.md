# Damage that no read has met, and then a wipe of the other copies

**Found by** reading, as a lead of the model testers. It was reproduced in the simulation only.

**What was wrong.**
- Files were read back with a pause of 10 s for each copy, whatever its size: over ten hours for 60 tables. Every start began again at the
  first copy, so a node that restarted daily might never reach the last.
- The rebuild that met the damage fenced the last copy for good. If the read error passed, or the file was put back, the shard stayed lost.

**Fix.** A round's pauses add up to at most ten minutes, and its order is random, weighted by size. A copy that was fenced only for damage, and finds no peer, reads
its own files again every 30 s or more, and serves once they are whole. One that was outvoted, or holds lost deltas, never does.

**What no code can fix.** Bytes that are bad on one disk and wiped on all others are gone, and need a backup. Reading still takes only a twentieth of a
thread, so a large node's round takes as long as its bytes need.

**Tests.** `LastCopyTest.theLastCopyKeepsItsFilesWhileItIsDamagedAndServesOnceTheyAreWhole` and
`damageThatNobodyReadsIsFoundNoLaterForThereBeingManyCopies`. Both failed before. The first version of one passed on the old code,
because a table of two engines has three copies.

**Cost.** More background reading on a node with many copies, and a third kind of mark in `fenced/`.
