# A member could count its own vote after giving it to another

**Found by** a model, reading [what an earlier fix had left](new-two-votes-at-once.md). It was not shown on real processes.

**Cause.** Ratis can vote for itself and for another in one term. The second vote ends its election, but [a thread that stalls after its count](new-stalled-election-leads-twice.md) can still make it lead that term,
and `VoteCount` always counted the member's own vote.

**Fix.** `VoteCount` sees each vote before it is sent. A member leads a term or votes for another in it, never both.

**Test.** `VoteCountTest`, which tests the count alone, and fails without either check.

**Cost.** None.
