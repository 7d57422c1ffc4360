# A snapshot could still be written into a member's folder after Raft was closed

**Found by** repeating `ErasureTest` on one core. One run of five could not delete its folder, where `raft-meta.conf` had appeared after the member's end.
A member that goes back to its gate reads and replaces that folder at once, so it could have taken its snapshot for lost, or stopped.

**Cause.** Ratis installs a snapshot on the thread that hands it over, and `Inbox.close` did not wait for that thread.

**Fix.** It waits.

**Test.** `InboxTest`, seen to fail before.

**Rerun.** The same tests on one core, eight times. Not shown on real processes.

**Cost.** None.
