# A busy follower stopped itself while it installed a snapshot

**Found by** the model tester of the core, who also found the cause.

**How it showed.** A member that had been paused or restarted exited with "Raft has stopped: this member was removed", though it had not been.

**Cause.** With each piece of a snapshot Ratis drops the voters and sets them again, outside its lock. In between it formats a log line, which takes a
second the first time. An election in that gap found the member in no list of voters, and shut it down.

**Fix.** Each piece is handed over under the lock that an election needs, and the voters are reported as they were until it is done (`Installs`).
Giving Ratis a first list to fall back on was rejected: an election would then count voters that may be out of date.

**Test.** `BadDiskTest.aFollowerThatIsSlowToTakeASnapshotIsNotShutDown` holds up that log line. It was seen to fail before, with that message.

**Rerun.** The tester's script: no member stopped in ten tries.

**Cost.** None.
