# A limit in ClickHouse's profile cut counts and sums short

**Found by** a model tester of real servers. Under `read_overflow_mode_leaf = 'break'`, 300,000 rows counted as 31,742.

**Cause.** Each request forced a fixed list of six overflow modes, and newer servers have more.

**Fix.** The node asks the server which overflow modes it has, and forces them all to `throw`. The answer is one row, so no limit can cut it.

**Test.** `EmbeddedClickHouseTest.noLimitInTheUsersProfileCutsAnAnswerShort`.
