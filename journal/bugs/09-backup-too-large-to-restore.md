# A finished backup could not be restored

**Found by** the model tester who read the design. With 8,960 cold files of long keys, `restore` failed on the 64 MiB limit of a message.

**Cause.** `CatalogAdmin.restore` sent the catalog's whole state as one message.

**Fix.** The state goes to the founding member in parts of 2 MiB, and so do files of deltas and events that are larger than that.
Cutting listed keys to 64 bytes (bug 35) had only raised the threshold, and does nothing for a backup of format 1.

**Test.** `LargeRestoreTest`, which failed before with the same message. No test has a file of deltas that is over the limit.

**Rerun.** The find exits 0, and the backup is restored. Its keys are now cut short, so only the test passes the limit.

**Cost.** A changed message. The member holds the encoded state once more while it forms the cluster.
