# `restore` left half of the history outside the cold store

**Found by** the model tester of the operator's tools. One of two machines had a bare mount point, and took half of the files.

**Cause.** Each cold file was handed to one node, and nothing read it back.

**Fix.** Every other machine reads the first file back before any more are sent, and one other machine reads each later file. The first
check tells two shares apart, which a ring of single witnesses would not. The second catches a mount that goes away meanwhile.

**Test.** `InterruptedCommandsTest.aRestoreIsRefusedUntilEveryMachineSeesTheSameColdStore`, which failed before.

**Rerun.** The find exits 0: the restore is refused.

**Cost.** Each cold file is read once more. A node that knows its store to be away fails the restore, where others used to stand in.
