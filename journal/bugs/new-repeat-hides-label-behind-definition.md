# A repeat got "already exists" in place of its label's 23505

**Found by** the model tester of the clients.

**How it showed.** `SET LOCAL label = 'x'; CREATE TAG ...; UPDATE ...`, repeated after it had committed, got 42710, which means that nothing was saved.
So did scripts that begin with an index, a view or a user.

**Cause.** Only definitions that make a delta, and changes, looked for the label.

**Fix.** Any definition that is refused for what exists, or does not, first asks whether its label has committed.

**Test.** `DefinitionsTest.aRepeatHearsOfItsLabelThough...`, seen to fail first. The find passes on real processes.

**Cost.** Two more entries in the catalog for such an error under a label.
