# The pieces of a snapshot that was cut short stayed on a member's disk

**Found by** reading Ratis's `SnapshotManager`. Each transfer gets a folder of its own under `tmp`, which only its last piece removes. So a link that failed during
a snapshot of over 1 MiB left one behind each time, until the member's next start. They held small writes' rows, and `DROP TABLE ... PURGE` did not reach them.

**Fix.** The next append, or the first piece of another transfer, deletes them (`Installs`).

**Test.** `ErasureTest.aSnapshotThatWasCutShortLeavesNoRowsBehind`, seen to fail before. Its first version mended the link too soon, and passed.

**Rerun.** Not shown on real processes.

**Cost.** A late append from before a transfer makes that transfer begin again.
