# A member that stood for election on a full disk never stood again

**Found by** the model tester of the core. With the leader dead and room back, two good members of three had no leader.

**Cause.** Ratis could not store the new term, ended its election, and stayed a candidate. It had the longer log, so it also refused the other.

**Fix.** Storing a vote waits for room (`PatientVotes`), and any other failure of it stops the node. That alone failed on real processes:
the vote found room, the new term's file of the log did not, and the member went to its gate and waited for the dead one. So such a member now
starts again unaided, which took two attempts (`new-full-members-resume-and-lose-deltas.md`).

**Test.** `BadDiskTest.theMemberWithTheLongestLogIsElectedThoughItsVoteFirstFoundNoRoom`, seen to fail without the fix. Its first version passed without it, since the other member could win.
`aMemberThatOnlyRanOutOfRoomDoesNotWaitForADeadOne` covers the second part.

**Rerun.** On real processes, two members whose disks had filled elected a leader once they had room, with the third dead.

**Cost.** A third private field of Ratis is set by reflection. A follower on a full disk takes no entries of a new term until there is room.
