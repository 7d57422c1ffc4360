# A label on a joined connection was ignored

**Found by** a model tester, as a lead.

**How it showed.** Rows sent under `SET write` and `SET label` committed without the label, so a repeat committed too.

**Cause.** Only the connection that owns a write tells the catalog its label.

**Fix.** A joined change, and the end of a joined transaction, get 0A000 unless the write has that very label. Like any error there, it
rolls the write back. Passing the label on was not taken: two connections could then disagree about it.

**Test.** `OutcomesTest.aJoinedConnectionMayHaveOnlyTheLabelOfItsWrite`, seen to fail first.

**Cost.** A joined connection that has a label asks the catalog once more for each change and commit.
