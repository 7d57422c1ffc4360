# ROLLBACK TO closed portals that were older than the savepoint

**Found by** the model tester of the clients.

**How it showed.** A pgJDBC result with a fetch size died with 34000 after `rollback(savepoint)`.

**Cause.** An error and `ROLLBACK TO` both closed every portal.

**Fix.** A portal remembers the latest savepoint at its start. Only later ones and the one that failed are closed, and a failed
transaction fetches from none.

**Test.** `CursorsAndSavepointsTest.goingBackClosesOnlyThePortals...`, seen to fail first. The find passes on real processes.

**Cost.** None.
