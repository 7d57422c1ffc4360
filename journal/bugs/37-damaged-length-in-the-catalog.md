# Could a damaged length end a catalog member at its start?

**Asked** because one did end an engine node (`37-damaged-length-and-stray-file.md`).

**Already right.** Snapshots and the history are block files, and share that fix. The Raft log is read by Ratis, which is given the largest entry as a limit.

**Test.** `LogFilesTest` puts huge, negative and endless lengths at every byte of a log, and expects only the later entries to be lost. It passed at once.

**Cost.** None.
