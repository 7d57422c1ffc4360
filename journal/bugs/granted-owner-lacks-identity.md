# GRANT OWNER did not reach an identity column

**Found by** a model tester, with a SQL case.

**How it showed.** `ALTER TABLE ... RESTART` got 42501.

**Cause.** Only the rights on the sequence counted.

**Fix.** From version 4 on, `OWNER` on its table is enough.

**Test.** `OwnersRightsTest.aGrantedOwnerAltersAnIdentityColumn`, seen to fail first.

**Cost.** None.
