# A view went by its table's other names

**Found by** a model tester of tables and names. A view that wrote `public.t.id` got 42P01 once `t` was renamed. And at a delta before a rename, a view over both the table and a view under its old name read that view for both.

**Cause.** The table's name at the delta that is read was used where the view's own name for it was meant.

**Fix.** The written name decides between table and view, and gives the schema. Columns are matched by the id of the table.

**Test.** `PastNamesTest`: `aViewThatNamesAColumnWithItsSchemaFollowsARename` and `aViewTellsItsTableFromAViewUnderTheNameThatTheTableHad`.
