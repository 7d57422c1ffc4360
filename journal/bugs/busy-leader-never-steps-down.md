# A busy leader without a majority never stepped down

**Found by** a model tester of the start gate. Restarted members waited for its barrier without end, and `cluster recover` said that the catalog had a leader.

**Cause.** Ratis looks for its majority only when it is idle, and the retries of waiting commits kept it busy.

**Fix.** A leader that no majority has answered for 3 s steps down, and no longer says that it leads. Slow disks stretch that time.

**Test.** `LoneLeaderTest`, `FourOfFiveTest`.

**Cost.** None.
