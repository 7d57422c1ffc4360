# After a recovery, a PostgreSQL or Valkey server that was away had all its copies fenced

**Found by** a model reading the code, as a lead.

**Cause.** At its first start after `cluster recover`, a node checks each copy for lost deltas, and took any error for a bad copy. A table that is only in that
engine has no peer to be rebuilt from. A full disk did the same.

**Fix.** The check waits out those two errors (`LostDeltas`).

**Test.** `LostDeltasTest`, seen to fail before. It was not run on real processes.

**Cost.** At that one start, the node does not serve until its server answers.
