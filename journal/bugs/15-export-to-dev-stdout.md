# `export t /dev/stdout >> file` destroyed what the file held (15), and the rename was not synced (H)

**Found by** the model tester of the connectors' open leads; the sync with strace.

**Cause.** The name was followed to a regular file, over which a new one was renamed. That file was synced, but not its folder.

**Fix.** A name for standard output or error is written through that descriptor, and `delta N` stays off standard output. Any other
descriptor is appended to, provided that it is open for writing: `/dev/fd/3` may be the JVM's own file. The folder is synced after a rename.

**Test.** `CommandLineTest.anExportToAnOpenDescriptorKeepsWhatItsFileHeld` and `LoadingTest.anExportAndItsNameAreSynced`, each seen to
fail without its fix. `export-to-dev-stdout-overwrites` exits 0.

**Cost.** One sync.
