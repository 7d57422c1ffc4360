# Several damaged records at a log's end counted as one

**Found by** a model tester of the record, as a lead. A member then counted as whole if the best log had only the first of them. With most members so damaged, the catalog would start without the rest, and not ask for a recovery.

**Cause.** The search stopped at the first bad record that no good one followed.

**Fix.** It follows their lengths. Where those are damaged too, nothing shows how many there were, and the count is still a lower bound.

**Test.** `LogFilesTest.eachOfSeveralDamagedRecordsAtTheEndCounts`.

**Cost.** None.
