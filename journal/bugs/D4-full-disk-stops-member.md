# A catalog member whose disk filled stopped by itself

**Found by** a fault test on real machines.

**Cause.** Ratis's log accepts nothing after one failed write, and every failure of Raft halted the node.

**Fix.** On a lack of room or on damage, the member closes Ratis and goes back to its start gate in the same process. The gate already
assumes that the disk has lost anything, waits for room, and writes a new folder. A failed sync for any other reason, and a bug, still stop the node.

**Test.** `BadDiskTest.aMemberWhoseLogFindsNoRoomStartsRaftAgain` hands the log a real ENOSPC as Ratis reports one, since a test cannot
mount a small disk. It was seen to fail before.

**Rerun.** `record/checker` with `catalog_full`: three members met a full disk in turn, each went back to its gate, and `NO_STOP` held.

**Cost.** After damage, like a restart, it needs a leader or every other member. For a full disk see `new-full-members-resume-and-lose-deltas.md`.
