# A node whose removal a recovery had lost could not be removed again

**Found by** the model tester of the operator's tools. The node was a member again, and `cluster remove` said that there was no such node.

**Cause.** The command looked for the name only in `cluster.yaml`, from which its first run had struck it.

**Fix.** That of `46-two-adds-lose-a-node.md`: it asks the catalog too. The operator must still run it again after such a recovery.

**Test.** `RosterTest.aMemberThatTheFileLacksKeepsItsNameAndCanBeRemoved`, run only with the fix.

**Rerun.** The find exits 0.

**Cost.** None.
