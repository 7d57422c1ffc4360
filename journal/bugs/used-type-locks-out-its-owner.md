# Using a type locked its owner out

**Found by** a model tester, with a SQL case.

**How it showed.** `ALTER TYPE ... ADD VALUE` got 42501 for another user's table.

**Cause.** Taking each table of the type needed a right to change it.

**Fix.** From version 4 on, owning the type is enough.

**Test.** `OwnersRightsTest.anOwnerAddsALabelToATypeThatOthersUse`, seen to fail first.

**Cost.** The owner holds those tables until the transaction ends.
