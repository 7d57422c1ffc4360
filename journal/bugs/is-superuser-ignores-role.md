# is_superuser ignored SET ROLE

**Found by** a model tester of rights.

**How it showed.** It stayed `on` under an ordinary role.

**Cause.** It was set once, at the login.

**Fix.** It is set with the role, so rollbacks and resets treat the two alike.

**Test.** `RolesTest.isSuperuserFollowsTheRole`.
