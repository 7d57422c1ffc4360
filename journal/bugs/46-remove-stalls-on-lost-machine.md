# `cluster remove` waited for the other dead nodes of a lost machine

**Found by** the model tester of the operator's tools. The copies were remade in seconds, and the command still waited.

**Causes.** There were three, of which the find shows the first.

1. An old holder went only once every holder that stays had reported, dead ones included.
2. A leaving node stays while it is the sealer of an unreleased change, and a dead holder kept that from being released.
3. Copies were handed to a dead node of the same engine as readily as to a live one.

**Fix.** Holders that are down are not waited for if the others have the shard on two machines, and the leaver's engine has its copy again.
A leaving sealer's changes are released past absent copies, still on two machines, as when stages are crowded. Of equally distant nodes, the supervisor prefers a live one.

**Not taken.** Treating every node that is down as lost during a removal: a mere restart would have set off rebuilds.

**Tests.** `RemovalTest`. Five of its cases failed before. The others show that a node stays while its successor is dead, or only one other machine has the shard.

**Rerun.** The find exits 0.

**Cost.** A node that is away during a removal catches up from a peer's changes, in place of the stages.
