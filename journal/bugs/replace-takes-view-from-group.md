# Replacing a view took it from its role

**Found by** a model tester, with a SQL case.

**How it showed.** After a member's `CREATE OR REPLACE VIEW`, the role could not read it.

**Cause.** The view passed to anyone but a superuser who replaced it.

**Fix.** From version 4 on it stays with a role for which the user acts.

**Test.** `OwnersRightsTest.aViewThatAMemberReplacesStaysItsRoles`, seen to fail first.

**Cost.** None.
