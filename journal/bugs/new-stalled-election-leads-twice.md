# A stalled election could make two leaders in one term

**Found by** the model tester of the core, by reading and then on real processes, after [the bug of two votes](new-two-votes-at-once.md). It takes a thread that stalls for longer than an election timeout just after it has counted its votes.

**Cause.** Ratis 3.3.0 checks the term of an election and makes its winner the leader in two steps, and the second checks only that the member is a candidate. In between it can follow another leader, time out, and be a candidate again in that leader's term.

**Fix.** The member counts the votes that it is granted in each term (`Mandate`). Before Ratis logs or sends anything as the leader, a majority must have voted in that very term. Otherwise the member goes back to its gate.

**Test.** `AcknowledgementTest.aMemberDoesNotLeadATermInWhichItWasNotElected` plays the stalled thread, and was seen to fail.

**Rerun.** The find showed two leaders of one term before the fix. With it the same stall sends the member to its gate, it rejoins, and no delta is lost.

**Cost.** In that case the member takes no part until there is a leader, or every member answers.
