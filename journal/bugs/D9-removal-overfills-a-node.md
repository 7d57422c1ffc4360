# Removing a machine can overfill another

**Found by** a model reading the journal.

**What happens.** Placement still does not look at free space. That loses nothing: the full node does not stop, the leaving node keeps its copy and
serves, and writes go on. `remove` ends at `--wait`, and now points to `status`. The move finishes by itself once there is room.

**Test.** `RemovalTest.aNodeKeepsServingWhileItsSuccessorIsFullAndLeavesOnceThereIsRoom`, in the simulation. Nothing was changed for it.
It was not tried on real disks.

**Not looked at.** A rebuild that outlasts the stage budget; see `41-rising-floor.md`.
