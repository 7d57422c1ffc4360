# DISCARD SEQUENCES did nothing

**Found by** a model tester, with a SQL case.

**How it showed.** `lastval()` gave the last borrower's number.

**Cause.** It was parsed as `DISCARD PLANS` is.

**Fix.** It forgets the last and the cached numbers.

**Test.** `ConnectionResetTest.discardSequencesForgetsTheLastNumbers`, seen to fail first.

**Cost.** None.
