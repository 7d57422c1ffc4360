# The versions of one long row could not be read

**Found by** `LookupMemoryTest`, written for a lead. Ten versions of 7 MB got 53200 on a node of 400 MB, and over 64 MB got 54000 on any. `each_change()` had the same fault.

**Cause.** A scan resumes after a key, so a page held all of a key's versions.

**Fix.** From version 4 a page may end within a key, and says how many of that key's rows came before it. A resumed scan begins the key again, and the gateway skips what it has had. `each_change()` needs only neighbouring versions.

**Test.** `LookupMemoryTest.theVersionsOfOneLongRowAreRead`, which had been expected to fail, and `LongHistoriesTest`.
