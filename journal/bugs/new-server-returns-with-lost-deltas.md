# A server that returned to a save from before a recovery served lost deltas

**Found by** the model tester of recovery.

**How it showed.** At `cluster recover`, Valkey was at an older save, so no copy was rewound. After a new delta 3 it was set back to a save that had the lost delta 3. It gave 981 of 1,000 rows
from that one, with no error.

**Cause.** A mark is only a number, and the save's token was one that the node had made.

**Fix.** Before it checks its copies against a recovery, a node makes a new token and forgets all earlier ones. Any save from before then passes for another node's, and is left.

**Not taken.** Rebuilding every copy in a server after a recovery, which needs twice the room.

**Test.** `CopiedClusterTest.aServerThatReturnsToBeforeARecoveryIsNotTheNodesOwn`, seen to fail when the earlier tokens are kept. That a recovery calls this is shown only by the find.

**Rerun.** The find exits 0. **Cost.** A server that is set back past a recovery is rebuilt in a new schema or prefix. After a recovery a node waits until its server takes writes.
