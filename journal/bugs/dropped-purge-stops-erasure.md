# Purged rows could stay in a member's log until it restarted

**Found by** a model reviewer, by reading. It was not seen on a real cluster.

**Cause.** `Erasure` waited without end for a purge of the log, which Ratis may drop when it installs a snapshot.

**Fix.** It waits 2 s, and asks again.

**Test.** `ErasureTest.aPurgeOfTheLogThatRatisDropsIsAskedForAgain`, with a log that drops the first.

**Cost.** None.
