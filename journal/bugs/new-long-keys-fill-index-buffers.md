# Many indexes over long keys ran a row node out of heap

**Found by** a model reading the code, as a lead. On real processes, 130,000 rows with keys of 960 bytes and 32 indexes of two columns ended a node of 256 MB.

**Cause.** Each index took a whole batch's keys, up to 4 MiB, before it looked at its share of the sort buffer, and kept that room until the apply ended.

**Fix.** An index gives back room that is well over its share, as soon as it has written its entries.

**Test.** `GathererTest`, seen to fail without the fix.

**Rerun.** The same load is applied.

**Cost.** One allocation for each such batch.
