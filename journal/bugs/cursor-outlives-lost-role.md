# A cursor outlived the role that declared it

**Found by** a model tester of rights.

**How it showed.** After `RESET ROLE` and the loss of the role, `FETCH` gave all rows.

**Cause.** Membership was checked only for the connection's present role.

**Fix.** A query also checks the role under which it began.

**Test.** `WithheldRightsTest.aCursorEndsWithTheRoleThatDeclaredIt`, seen to fail first.

**Cost.** None.
