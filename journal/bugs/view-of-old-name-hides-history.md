# A view under a renamed table's old name hid the table's history

**Found by** a model tester of SQL.

**How it showed.** After a rename and a view under the old name, reads of earlier deltas were refused, also through other views.

**Cause.** A view yielded only to tables whose last name it had.

**Fix.** A view or a sequence yields to the table that had its name at the delta that is read. Inside a view, a name keeps its writer's meaning.

**Test.** `PastNamesTest.whatTakesARenamedTablesNameHidesNoneOfItsPast`, seen to fail first.

**Cost.** None.
