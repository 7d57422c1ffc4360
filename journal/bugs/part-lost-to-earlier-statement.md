# A part's change was lost to a statement from before `write_id()`

**Found by** a model tester of the fixes to shared writes.

**How it showed.** A transaction upserted one column and then shared its write. A part upserted another column of those rows, which committed as NULL.

**Cause.** Parts count as earlier than every other statement, but that one had made its rows whole before they existed.

**Fix.** The write's basis lists the tables on whose rows such statements depended, and the commit refuses a key that a part has changed too. Changes of only some columns are [merged](part-not-merged-with-earlier-change.md).

**Test.** `WritePartsTest.aPartIsNotLostToAChangeThatReadItsRowBeforeTheWriteWasShared`. 

**Cost.** Such a commit reads the table's staged keys back.
