# A node that started took a snapshot's delta in a real server for its own

**Found by** a model reviewing [an earlier fix](snapshot-takes-over-idle-original.md).

**Cause.** If the server is set back between a snapshot's look at the token and its write, that delta lies beside a token of both. Only a running node knew how far it had written each copy.

**Fix.** The node notes that on its disk before each write (`WrittenDeltas`), and rebuilds a copy that is further. This begins at version 4, since the earlier release would write without noting it.

**Left.** The note shows how far the node may have written, not whose write arrived. It misleads if both send the same delta to one copy as the server is set back, and both die before their next look. Only a check of the token in the write's own step would tell, and ClickHouse has no such step.

**Test.** `CopiedClusterTest.aNodeThatStartsNeverTakesOnWhatASnapshotWroteAsTheServerWasSetBack`.

**Cost.** A rename and a sync of the node's folder before each apply to a real server. Applies that run at once share the sync.
