# A read of all history got 72000 while a truncation committed

**Found by** a model tester's check of clients' records, once in 82 tries.

**Cause.** `FOR SYSTEM_TIME ALL` fixed its first delta at the floor that it saw. An engine node that had since dropped that delta refused the scan, though the user had named no delta.

**Fix.** The query begins again at the new floor (`HistoryRead`). It can only do so before it has given a row, so it holds back its first megabyte.
A longer result that has begun to flow is still cut off, since `TRUNCATE HISTORY` waits for no read.

**Cost.** The first row of such a query comes later.

**Test.** `RisingFloorTest.aReadOfAllHistoryThatATruncationOvertakesGivesWhatIsRetained`.
