# RESTORE overwrote a table that it did not name

**Found by** a model tester of history.

**How it showed.** After a swap of names, `RESTORE TABLE rates` to a delta before the newer table changed `rates_2026`.

**Cause.** If today's table did not exist at the delta, the name was resolved at that delta.

**Fix.** The name means the table that has it today, or the statement gets 42P01.

**Test.** `TableIdentityTest.aRestoreChangesOnlyTheTableThatHasTheNameToday`.
