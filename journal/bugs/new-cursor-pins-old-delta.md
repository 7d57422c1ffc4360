# A cursor over an old delta made that the transaction's latest

**Found by** the model tester of the clients.

**How it showed.** A cursor was declared under `SET delta`, and fetched after `SET delta = 'latest'`. Later reads, and `INSERT ...
SELECT`, used the old delta.

**Cause.** A cursor opens its tables at the first fetch, and then asked the session's present setting whether its delta was a
named one.

**Fix.** It asks the settings that its statement began with.

**Test.** `CursorsAndSavepointsTest.aCursorOverAnOldDelta...`, seen to fail first. The find passes on real processes.

**Cost.** None.
