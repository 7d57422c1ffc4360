# A later view changed a tagged run

**Found by** a model tester of clients.

**How it showed.** With `search_path = de, public`, a run at a tag read `public.rate`. Once a view or a sequence `de.rate` was created, the same run read that.

**Cause.** Only tables had a past, so today's views and sequences counted at every delta.

**Fix.** A view records the first delta at which it hides a table: the latest when it was made, or the next if that one is tagged. At a named delta a sequence hides none.
Views take no delta, so one made while an untagged delta is the latest belongs to that delta. Views from before version 4 count at every delta.

**Test.** `LaterRelationsTest`.
