# A leader whose disk filled could exit

**Found by** the model tester of the core. Fill the leader's disk under writes. In some rounds it exited with "SegmentedRaftLog is expected to be opened but it is CLOSED", and did not wait at its gate.

**Cause.** Ratis closes its log after a failed write. A follower's late reply then made one of its threads throw, and the node halts on any uncaught exception.

**Fix.** Ratis's threads report to their run of Raft (`RatisLog`). If that has already failed or stopped, the exception is logged. Otherwise the node halts as before.

**Tests.** `AcknowledgementTest.anEntryThatFoundNoRoomIsNotAcknowledgedWhenItIsSentAgain` now has such a thread fail after the write, and `BadDiskTest.aThreadOfRatisThatFailsOnASoundDiskHaltsTheMember` shows
that they report there. Both were run only with the fix.

**Rerun.** The find exits 0.

**Cost.** None.
