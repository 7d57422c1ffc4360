# A recovery used delta numbers again, and its plan denied deltas that the engines had

**How it showed.** One member was down while deltas 3 to 7 committed and reached every engine. All nodes were killed, and that member
alone came back. The plan said that no node had seen a delta after 2. After it, delta 3 named another state of the table.

**Cause.** Reuse was the design. The plan asked only the feed in each node's memory, which a restart empties.

**Fix.** [Recovery only goes forwards](../recover-forwards.md). That also ends [the stale guide](new-stale-guide-hides-notes.md) and
[the write kept without its rows](new-recovery-keeps-write-without-rows.md). An engine node's list of terms is now in two files, since one
damaged block in it had fenced all its copies.

**Tests.** Both `RecoveryTest`s, `OldCatalogFolderTest`, `DeltaGapsTest` and `FollowedLogTest`.
