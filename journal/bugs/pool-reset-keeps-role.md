# SET SESSION AUTHORIZATION DEFAULT kept the role

**Found by** a model tester of rights.

**How it showed.** A pool reset a connection with that statement, and the next borrower read as the last one's role.

**Cause.** The statement did nothing.

**Fix.** It resets the role, as in PostgreSQL.

**Test.** `LostRolesTest.goingBackToTheSessionsUserLeavesTheRole`, seen to fail first.

**Cost.** None.
