# A site that started from a snapshot left its former rows in a real server

**Found by** a model tester of the operator's tools. They stayed there after `PURGE`.

**Cause.** The new cluster has a new id, so its nodes use other namespaces. All that named the old ones was deleted with the data.

**Fix.** The name, the tokens and the URL of each are kept in `former-namespaces/` until its rows and views have been dropped. Those that may belong to another copy of the cluster stay.

**Test.** `KilledCommandsTest.aClearedSiteKeepsASnapshotThatItsPrimaryLacksAndNothingInItsServer`.
