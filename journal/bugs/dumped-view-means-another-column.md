# A view's dumped text meant other columns

**Found by** a model tester of schema changes. After `ADD COLUMN`, a bare name in the text of `pg_get_viewdef` meant the new column, so a restored view had other rows, or got 42702. A star over a widened view gained columns. After a rename, grouping by a key got 42803 and `FOR SYSTEM_TIME` 0A000. A view's own `WITH t` took the place of `public.t`.

**Cause.** A `WITH` query stood for a changed table, and only for some changes.

**Fix.** The names are [rewritten where the binder found them](../view-text.md).

**Test.** `ViewTextTest`.

**Cost.** None.
