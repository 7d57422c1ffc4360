# A view that was made again, or committed late, changed a tagged run

**Found by** a model tester of tables and names. The view `de.rate` hid `public.rate`. Once it was dropped and made again, a run at an earlier tag read the table. And a view whose transaction was open when a tag was made joined that tag.

**Cause.** [A view's first delta](later-view-changes-tagged-run.md) was fixed by its statement, not its commit, and was forgotten with the view.

**Fix.** The commit dates it. The catalog keeps the deltas at which a dropped view had its name, if another schema has a namesake (`ViewLives`). At those the name means the present view, or gets 42P01 if there is none.

**Test.** The last three of `LaterRelationsTest`.

**Cost.** One more list in the state of format 4.
