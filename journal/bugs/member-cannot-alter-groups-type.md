# A member could not change its role's type

**Found by** a model tester, with a SQL case.

**How it showed.** `ALTER TYPE` got 42501.

**Cause.** The check compared names, and ignored membership.

**Fix.** From version 4 on membership counts, for tags too.

**Test.** `OwnersRightsTest.aMemberChangesItsRolesType`, seen to fail first.

**Cost.** None.
