# One cold file that could not be deleted kept those of dead moves for ever

**Found by** the model tester who read the design, as a lead. It was reproduced in the simulation.

**Cause.** The sweep deleted the other files, and then failed before it looked for moves that had stalled. It was retried each second by every engine node, each
time with a listing of the store and an entry in the catalog.

**Fix.** A failed deletion no longer ends the sweep. It is tried again after pauses that double up to 15 minutes.

**Test.** `ArchivingTest.aFileThatCannotBeDeletedKeepsNeitherOthersNorThoseOfADeadMove`, seen to fail before. It was not run on real processes.

**Cost.** A file may stay for 15 minutes after it has become deletable.
