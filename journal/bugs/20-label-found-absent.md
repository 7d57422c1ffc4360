# A label committed after it was found absent (20, D1)

**Found by** the model tester of recorded requests; D1 by the fault test.

**How it showed.** A label set after the last change, that of a lone statement in a paused gateway, and that of a definition in
doubt were in neither `sys.writes` nor `sys.deltas`, and then committed. A repeated `DROP TABLE` got 42P01 in place of 23505.

**Cause.** The catalog learned of such a label only in or just before the committing entry, and names were looked up before
labels.

**Fix.** Every labelled commit ends a write that the catalog already lists under the label; a definition opens one by `HoldLabel`.
Between the two the gateway checks that the client is still connected. `SET label` reaches an open write before it is answered. A
write that misses a table or column asks for its label before it reports that.

**Test.** `OutcomesTest.aLabelSetAfterTheLastChange...` and `aLabelThatWasAbsentAfterItsConnectionClosed...`,
`DefinitionsTest.aRepeatHears...` and `aLabelledDefinitionInDoubt...`, each seen to fail first. `late-label-commits-after-absent`
and `drop-retry-hides-its-commit` pass on real processes.

**Cost.** One more entry for a labelled definition, and one turn of the event loop for a labelled commit.

**Still open.** No look can be final while the network holds a request and not yet the close after it, since nothing in the cluster
knows of that request. Three ways were weighed. A look that bars the label would refuse the retry that follows it. Holding the
label from `SET` on misses a `SET` in the same packet, and lets an idle connection block others. A round trip to the client before
the commit is not in the protocol, and a pooler would answer one in TCP.
It is a stated limit, and `OutcomesTest.aRequestThatTheNetworkHeld...` shows that such a request commits once. The manual had called a look final once the gateway saw
the close, which a client cannot know. It now names only what a client can know, and for the rest the two ways that always settle
it (`aWriteThatWasGivenUpStaysSo...`): repeat the write, or commit an empty one under its label.

**Why no fix is left.** A request that the network held looks to its gateway, byte for byte, like one that a connected client sent after the look, as a retry.
That one must commit. Messages carry no time of sending, and the look is an ordinary query, so nothing tells the two apart.
