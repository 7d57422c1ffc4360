# A member could read its voters as empty

**Found by** a model reading the code, as a lead. It has not been seen on real processes.

**Cause.** Ratis drops its voters for a moment with each piece of a snapshot. A reader looked for a piece before and after its reading, and so missed one that
began and ended in between. With no other voters, a member's own clock is a majority.

**Fix.** The reading is made again if any piece has passed meanwhile (`SteadyVoters`).

**Test.** `SteadyVotersTest.aReaderThatIsPausedThroughAWholeChangeDoesNotSeeItsMiddle`.

**Cost.** None.
