# A snapshot stopped a deposed leader whose writes were still queued

**Found by** reading, by a model tester. It takes a leader whose disk stalls while a file of its log fills, and that is then deposed and sent a snapshot.

**Cause.** An install empties Ratis's queue of writes, among them the one that begins the next file. Ratis then closes that file, does not find it, and shuts down. The member stopped; nothing was lost.

**Fix.** A member refuses a snapshot's piece until its whole log is on the disk (`Installs`), and the leader sends it again.

**Test.** `AcknowledgementTest.aDeposedLeaderWhoseWritesAreStillQueuedGoesOnAfterASnapshot`, on real Ratis with a held sync, was seen to fail. It has not been shown on separate processes.

**Cost.** Such a member catches up once its disk has.
