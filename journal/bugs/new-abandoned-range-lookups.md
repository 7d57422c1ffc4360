# Range lookups that nobody awaited were still run

**Found by** a model reading the code, as a lead.

**Cause.** A key lookup that has queued past its sender's patience is dropped, so that a backlog ends. Lookups by range and by index share that queue, and were not.

**Fix.** Both go through `ShardViews.unlessAbandoned`.

**Test.** `AbandonedLookupsTest`, seen to fail before. It was not run on real processes.

**Cost.** None.
