# A change of some columns from before `write_id()` was not merged with a part's

**Found by** a model tester of the fixes to shared writes.

**How it showed.** `COMMIT` got 0A000 for a key that both had changed. A part's value in a column that was added after a large such change could be lost.

**Cause.** A small change is made whole at once, and nothing said afterwards which columns it had named.

**Fix.** Such changes get streams of their own, and the write's basis lists their columns (`WriteBasis.Filled`). The commit folds again just the keys that a part has changed too, so no other row's default is drawn twice.

**Test.** `WritePartsTest.partsAreMergedWithAnyEarlierChangesOfSomeColumns` compares random changes with the same in one connection.

**Cost.** Each such stream has its own chunks once a write outgrows 512 KiB. So only a write's first 1,000 are listed; beyond them the commit still refuses.
`WritePartsTest.partsAreMergedWithMoreThanAThousandEarlierChangesOfSomeColumns` shows that, and is expected to fail. A higher limit would cost every long transaction that alternates its columns, shared or not.
