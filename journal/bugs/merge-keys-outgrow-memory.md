# A MERGE or ON CONFLICT could meet only as many keys as fit in memory

**Found by** a model's review of the fix for [plain inserts](insert-keys-outgrow-memory.md).

**How it showed.** It got 0A000, "cannot keep track of" its keys. So did an `UPDATE` of many keys.

**Cause.** These must know at once whether a key has come before, and kept all in one hash table.

**Fix.** `KeySet` moves its keys to scratch files when it is full (`SavedKeys`). They lie in small blocks by hash, behind one Bloom filter. The values of unique arbiters and the keys that an `UPDATE` moves use it too.

**Test.** `KeySetTest`. On a real gateway of 256 MB, an `ON CONFLICT` met two million keys in 35 s. A `MERGE` there got 53200 for its join, so the keys now leave that room.

**Cost.** A key that has been moved out costs a few small reads when it comes again. The places of the blocks stay in memory, at about 2% of the keys' size.
