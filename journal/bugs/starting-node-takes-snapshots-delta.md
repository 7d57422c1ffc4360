# A node that started took a snapshot's delta in a real server for its own

**Found by** a model reviewing [an earlier fix](snapshot-takes-over-idle-original.md).

**Cause.** If the server is set back between a snapshot's look at the token and its write, that delta lies beside a token of both. Only a running node knew how far it had written each copy.

**Fix.** The node notes that on its disk before each write (`WrittenDeltas`), and rebuilds a copy that is further. This begins at version 4, since the earlier release would write without noting it.

**Left.** The note shows how far the node may have written, not whose write arrived. It misleads if both send the same delta to one copy as the server is set back, and both die before their next look. Only a check of the token in the write's own step would tell, and ClickHouse has no such step.

**Test.** `CopiedClusterTest.aNodeThatStartsNeverTakesOnWhatASnapshotWroteAsTheServerWasSetBack`.

**Cost.** A rename and a sync of the node's folder before each apply to a real server. Applies that run at once share the sync.

## Replaced by signatures

The notes are gone. Each apply now saves the writer's token in the step that raises the mark, and a node rebuilds a copy whose signature it has not made. That closes the case
above, and saves a rename and a sync for each apply.

| Other way | Why not |
| --- | --- |
| Refuse the write unless the token is there | ClickHouse cannot check within an insert |
| An empty step, a look at the token, and then the write | Twice the inserts for small commits in ClickHouse |
| Rebuild any copy whose last write was not confirmed | Every crash in mid-apply would cost a rebuild, and a table that is only in servers |
| Compare a digest of what was sent with what is there | A delete of an absent key leaves no trace in PostgreSQL |

A first version trusted any signature with a lower count than the oldest noted token. That token is its run's last, so a long run would have vouched for its snapshot. The node now notes
how far it has forgotten.

**Test.** `ServerContract.aDeltaThatASnapshotWroteBesideTheSharedTokenIsNotTheNodesOwn`, in every server.
