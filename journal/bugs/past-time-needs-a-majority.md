# A read at a past time needed a majority of the catalog

**Found by** a model that checked the promises against the code. Without a majority only writes and reads of the latest delta are to fail, but `AS OF` a time got 55000 too.

**Cause.** Such a query asked for the latest state, and only the leader searched the stamps.

**Fix.** A time before the gateway's last entry names a delta as a number does. Any member that has a later delta, or the gateway's last one, finds it, and goes by the later of the two states' doubts about the clocks.
A gateway that reaches no member asks through the other gateways. Keeping the stamps in each gateway would have covered only its own run, or grown without bound.

**Test.** `NoMajorityTest.aPastTimeIsReadWithoutAMajority`, `anyOneMemberIsEnoughToFindATime` and `aMemberThatLacksTheDeltasOfATimeDoesNotAnswerForIt`.

**Cost.** None. With no member running, nothing has the stamps, and such a read still gets 55000.
