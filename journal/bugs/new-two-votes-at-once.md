# A catalog member stopped by itself during an election

**Found by** the model tester of the operator's tools, on a plain `cluster up`. To repeat it, kill the leader while each sync of a follower takes 2 s. The follower stopped, as `raft-meta.tmp` was gone.

**Cause.** Ratis 3.3.0 has a candidate store its own vote under the lock of a wrapper, and not of the server. A vote for another could be stored at the same time, through the same temporary file.

**Fix.** Votes are stored one at a time, and one of an older term than the disk has is not stored (`PatientVotes`). Only the term counts there, since every start takes the vote in it as spent.

**What is left.** Ratis still raises the term in memory outside that lock. By reading, a vote for another also ends the member's own election, so it does not win with a vote that it has given twice. The same lock is behind [another bug](new-stalled-election-leads-twice.md).

**Test.** `PatientVotesTest`, seen to fail.

**Rerun.** The find exits 0.

**Cost.** None.
