# Which bugs stop a node

**Problem.** Every exception but an `IsochronException` was taken for a broken invariant. So a password that
SASLprep empties ended a gateway, for any user, and one odd S3 reply ended every engine node in turn. A request that
stops a node is retried on the next one.

**Options.**

1. Let every exception travel to whoever waits for it, and stop only in tasks that nobody waits for. Not built: an exception
   in the middle of staging a chunk would then fail one call and leave the stage half changed, and a future that is only
   watched for success would hide it. The unsafe outcome would be the default.
2. A `catch` in each place that handles a request. Scans had one. But a request spawns tasks, and they halted before it saw anything.
3. **Kept.** The scheduler that a component is given decides. `Scheduler.forRequests()` turns whatever its tasks throw into XX000 and a
   logged trace. The whole gateway has it, and on engine nodes lookups, scans, the backup's encoder and the cold store's chores.
   Staging, applying, checkpoints and the catalog keep the plain one, and stop.

**Details.**

- A full heap still stops the node. A stack overflow or a library that cannot load does not.
- When a bug in one engine stopped its node, reads went on to another. To keep that, XX000 from a node counts as a refusal, and is final
  once every copy that is up has given it.
- If ending a failed statement meets a second bug, the session's state cannot be trusted, and its connection is closed.
- The simulation and the in-process test clusters still fail on any such bug, so containing them hides none from the tests.
