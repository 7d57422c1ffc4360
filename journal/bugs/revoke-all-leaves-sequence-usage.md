# REVOKE ALL left rights on a sequence

**Found by** a model tester, with a SQL case.

**How it showed.** Without the word `SEQUENCE` it left `USAGE`, and with it `OWNER`.

**Cause.** The statement's wording decided what `ALL` meant.

**Fix.** The kind of each thing does.

**Test.** `WithheldRightsTest.revokeAllTakesEveryRightOnASequence`, seen to fail first.

**Cost.** None.
