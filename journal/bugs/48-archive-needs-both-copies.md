# One dead node stopped ARCHIVE HISTORY of a table with two copies

**Found by** the model tester of history: 55000 after `max_wait`, while reads and writes went on.

**Cause.** Only a second copy could confirm the files.

**Fix.** While every such copy is down, a node on another machine reads the files back and compares them with versions that it fetches from a copy.
That checks the files but not the writer's engine, so the range is recorded as `unwitnessed`. Before any copy drops those versions it compares the
files with its own (`LateWitness`). If they differ it keeps its history, and `CHECK TABLE` shows the difference.

**Tests.** `ArchivingTest.aMoveGoesOnWithOneCopyUpAndTheOthersDropTheirHistoryLater` and `aCopyThatWasDownForAMoveKeepsTheHistoryThatTheFilesGotWrong`. Both failed before.
`ScrubTest.theRightCopyDropsNoHistoryThatAnEngineWithABugArchivedInItsAbsence` shows the same for a writer that stores wrong values.

**A first fix went too far.** It let a node stand in for any absent witness, and changed `ScrubTest.historyIsNotArchivedOnTheWordOfTwoEnginesThatShareABug`,
which demands a refusal when `row` and `memory` are up and the one `column` copy is dead. A model reviewer judged the changed test weaker. It is back as it was, and
failed until `Move.guardsAgainstKin` ruled out a stand-in for a shard that two engines of the writer's family hold. The changed one stays as
`historyIsNotArchivedWhileTheRightEngineContradictsTwoThatShareABug`. The test of the late witness had used those three engines, and now uses `row` and `column`.

**What remains.** A table in `row,memory,column` cannot be archived while a shard's `column` copy is down, as in format 1. A table in `row,column` can, on the word of one
engine. If that engine is wrong, the right history is only in the copy that was away, and is lost if that never returns.

**Cost.** Such a range crosses the network once more, and each copy reads its files once. Format 2 has a new field.

**Rerun.** The find exits 0 on real processes.
