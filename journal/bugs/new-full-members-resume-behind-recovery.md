# Members that had run out of room resumed a log that a recovery had replaced

**Found by** the model tester of the core, reading the fix in `new-full-disk-ends-elections.md`, which caused it.

Two members wait with full disks, `cluster recover` goes on from the third, and that one dies. Given room, the two start on their old log and commit.
The recovered log outranks theirs at the next start, so acknowledged deltas are lost.

**Cause.** Such a member starts unaided, and nothing told it of the recovery.

**Fix.** Before it replaces any log, `recover` tells each member that it counts on (`member.enlist`). None then resumes an older log unaided.
Going by what a member sees at its gate would not do, since the recovered one may die before it is asked.

**Test.** `BadDiskTest.membersThatRanOutOfRoomDoNotResumeTheLogThatARecoveryReplaces`, which failed before.

**Cost.** One more request between nodes. After a recovery that was begun and refused, a member whose disk fills needs a leader or every other member, until it is restarted.

**Rerun.** The find exits 0 on real processes.
