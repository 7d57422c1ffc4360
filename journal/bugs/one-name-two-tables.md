# A name meant two tables at one delta

**Found by** a model tester of the record of requests.

**How it showed.** After `app.t` was dropped, a transaction read it and changed `public.t` by the same name. `CHECK TABLE` and `table_origin()` at an old delta took `public.t` too. A view took a later view for the table that had the name at a delta.

**Cause.** Only queries resolved names at the delta that they read.

**Fix.** The others do too. A change whose name meant another table at its transaction's delta gets 40001.

**Test.** The first three tests of `PastNamesTest`, and one there for `CHECK TABLE` of a materialized view whose table has swapped its name.
