# Members that had run out of room started again unaided, and lost acknowledged deltas

**Found by** the model tester of the core, in two ways, the first on real processes and the second by reading. A part of the fix in `new-full-disk-ends-elections.md` caused both.

1. Both followers' disks fill, and the leader dies. A follower had acknowledged an entry that its log did not take, probably when Ratis answered a repeated
   append from memory. Given room, the two elect a leader without that entry.
2. Two members wait with full disks, `cluster recover` goes on from the third, and that one dies. The two commit on their old log, which the recovered one outranks at the next start.

**Fix.** That part is undone: such a member needs a leader or every other member, as at any start. A first fix, in which `recover` told each member not to resume, cured only the second way, and went with it.

The false acknowledgement itself is in `new-follower-acknowledges-from-memory.md`.

**Test.** `BadDiskTest.membersThatRanOutOfRoomDoNotResumeTheLogThatARecoveryReplaces`, which failed before. It shows that they wait.

**Cost.** With one member dead and another's disk full, the catalog waits for the dead one or for `cluster recover`.
