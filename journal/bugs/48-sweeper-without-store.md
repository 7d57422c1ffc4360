# If the first engine node could not reach the cold store, nobody swept or scrubbed it

**Found by** the model tester of history. A purged table's files stayed, and a missing file was never marked.

**Cause.** The duty fell to the first engine node that was up, whether or not it could do it.

**Fix.** Each node asks those before it whether their work on the store is failing or has hung for a minute, and acts if all say so (`ColdDuty`).
A sweep that sees an empty mount point now fails. A file that cannot be deleted no longer keeps the others (`new-undeletable-cold-file.md`).

**Test.** `ColdScrubTest.anotherNodeSweepsAndScrubsWhenTheFirstCannotReachTheStore`, which failed before, for a mount that is away and one that hangs.

**Cost.** One small request from each engine node every 2 s.

**Rerun.** The find exits 0 on real processes.
