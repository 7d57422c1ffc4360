# `could_lose` counted stale copies and full disks

**Found by** a model tester of storage. It was true for the only machine that had some deltas, and beside a member or an engine node whose disk was full. Commits also counted on such a member as their second zone.

**Cause.** A node was up if it answered a ping, and a copy was built if it had applied anything.

**Fix.** A member that cannot vote refuses pings, and so is down for everybody. An engine node reports when it refuses stages, and is then not ready. `CopyReport.isWhole` serves healing and `could_lose` alike, which also asks who has each change that the copy lacks.

**Test.** `CouldLoseTest`.

**Cost.** None.
