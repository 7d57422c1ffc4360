# The catalog's list of terms is never trimmed (open)

**Found by** reading. The state grows by about 25 bytes for each term in which it changes, and every node holds it. An election a minute for a year would make 13 MB.
No answer is wrong.

**Why it is open.** After a recovery an engine node compares its list with the catalog's, to find which of its deltas are lost. It may have been down for any time, and the folder that is
recovered from may be of any age. So no term can be dropped without refusing one of those, or risking a wrong answer. No fix was tried.

**Test.** `LineageTest.theStateDoesNotGrowWithEveryElection` is expected to fail.
