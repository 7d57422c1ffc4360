# A catalog member with a nearly full disk exited at its gate

**Found by** the model tester of the core, with 512 KiB free: room for the snapshot, and not for the log.

**Cause.** The log is written with Ratis's classes, whose lack of room was taken for a bug. The same held for starting Ratis.

**Fix.** Both are a full disk, and the member stays at its gate.

**Test.** `LogFilesTest.aLogThatFindsNoRoomIsAFullDiskAndNoBug`, seen to fail before. `FullAtStartTest` takes the room away as Ratis starts, for its lock, its vote and its voters. It needed no further fix.
Nor did a real member whose writes to its lock, its log or its vote failed for 36 s from its start: each time it took part again once they worked.

**Rerun.** The find exits 0 on real processes.

**Cost.** None.
