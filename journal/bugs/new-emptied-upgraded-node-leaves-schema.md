# An upgraded postgres or valkey node that was emptied left its old copy for ever

**Found by** the model tester of the operator's tools. Purged rows stayed in the server. It came with the fix of bug 11.

**Cause.** Only the data folder said that the node used the namespace of format 1. That name is the same in every copy of the cluster, so an empty folder may not just clear it.

**Fix.** While a node uses that namespace it notes the inode of its secrets there. Emptied, it clears the namespace if the note is its own (`FirstNamespace`).
A file beside the secrets would be simpler, but under the service's unit they are read-only.

**Test.** `CopiedClusterTest.onlyTheOriginalClearsTheNamespaceOfFormatOneOnceItsDataFolderIsEmptied`, seen to fail without the fix.

**Rerun.** The find exits 0 on real processes, with Valkey. It failed at first, because the note waited ten seconds for the first sweep; that now runs at the start.

**Cost.** One more login at each start. A node that is emptied before it has reached its server under this release has left no note, and the changelog says to drop its schema by hand.
