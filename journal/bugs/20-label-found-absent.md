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

**Cost.** One more entry for a labelled definition, and one turn of the event loop for a labelled commit. No look can be final
while the network holds a request and not yet the close after it, since nothing in the cluster knows of that request. For that
case the manual gives two ways that always settle it: repeat the write, or commit an empty one under its label.
