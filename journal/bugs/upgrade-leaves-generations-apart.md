# A catalog that format 3 had damaged stayed partly damaged

**Found by** `DamagedCatalogTest`. After `cluster upgrade`, the deltas before a rebuild still lacked the table's new engine, and still had a grant on its former name. Before it, a revived tag gave `sys.tags` an internal error.

**Cause.** The upgrade mended tags and views, but a table's generations were only made alike by its next definition. `sys.tags` took each of a tag's tables to exist.

**Fix.** The upgrade gives each generation the rights, engines and policies of the latest, and `Integrity` refuses a commit that would part them again. `sys.tags` leaves out a table that is gone.

**Cost.** The upgrade may copy those deltas to another engine.

**Test.** `DamagedCatalogTest`.
