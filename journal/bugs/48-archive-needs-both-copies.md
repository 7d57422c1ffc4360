# One dead node stopped ARCHIVE HISTORY of a table with two copies

**Found by** the model tester of history: 55000 after `max_wait`, while reads and writes went on.

**Cause.** Only a second copy could confirm the files.

**Fix.** While every such copy is down, a node on another machine reads the files back and compares them with versions that it fetches from a copy.
That checks the files but not the writer's engine, so the range is recorded as `unwitnessed`. Before any copy drops those versions it compares the
files with its own (`LateWitness`). If they differ it keeps its history, and `CHECK TABLE` shows the difference.

**Tests.** `ArchivingTest.aMoveGoesOnWithOneCopyUpAndTheOthersDropTheirHistoryLater` and `aCopyThatWasDownForAMoveKeepsTheHistoryThatTheFilesGotWrong`. Both failed before.
`ScrubTest.historyIsNotArchivedOnTheWordOfTwoEnginesThatShareABug` had demanded this very refusal, with the right copy dead. It now has that copy up, and a new test beside it
shows that a dead one keeps its history when it returns.

**Cost.** Such a range crosses the network once more, and each copy reads its files once. Format 2 has a new field.

**Rerun.** The find exits 0 on real processes.
