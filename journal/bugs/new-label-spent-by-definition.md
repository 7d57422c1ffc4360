# A definition spent the label of the rows after it

**Found by** the model tester of the clients.

**How it showed.** `SET LOCAL label = ...; CREATE TABLE t ...; INSERT ...` got 23505 at its first try, with the label in
`sys.deltas` and no rows. By the manual that means saved.

**Cause.** The definition took effect early under the label, and the change then asked for the same.

**Fix.** Definitions and rows are one entry (bug 7), and a label goes to the last delta that is made under it. Labelled
definitions never take effect early.

**Test.** `DefinitionsTest.aLabelStandsForAllOfAScript...`, seen to fail first. The find passes on real processes.

**Cost.** None.
