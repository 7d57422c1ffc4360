# A chunk for a reused table id stopped an engine node

**What happened.** In `ReshapingTest`, seed 5, an engine node stopped with an index out of bounds when it was sent a chunk for shard 2 of a table that it knew with two shards.

**Cause.** An id that a write has set aside is given out again if the write does not commit. So a node whose state is a moment old can know another table under the id. That is read from the code; the seed's entries were not traced.

**Fix.** A shard that the known table lacks is treated as one of an unknown table. Both places only choose when a chunk is written.
