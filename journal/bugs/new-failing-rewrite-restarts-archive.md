# A rewrite that met a damaged file kept restarting ARCHIVE

**Found by** the model tester who read the design, as a lead. It was reproduced in the simulation.

**Cause.** A move that fails ends its table's epoch, which restarts any other move. The rewrite was retried at least every ten minutes, so a longer step never ended.

**Fix.** Rewrites pass over ranges that have a file marked as damaged. One that meets damage which the scrub has yet to mark is the table's last for a day.
Leaving the epoch open instead would pile up the files of each try.

**Tests.** `ArchivingTest.aRewriteThatMeetsADamagedFileDoesNotKeepRestartingALongMove` and `RewritesTest.rangesAreJoinedAroundOneThatHasADamagedFile`, both seen to
fail before. It was not run on real processes.

**Cost.** That table's small ranges are joined up to a day later.
