# A removed node and its replacement stopped each other

**Found by** the model tester of the operator's tools.

**How it showed.** `cluster add` gave a new gateway the name of a removed one. When the old machine booted, each start ended the other's run.

**Cause.** The name was used again, and a start checked nothing but the name.

**Fix.** `cluster add` already avoided former names when the find was rerun. Names that left under format 1, or in entries that a recovery lost, are not on
record, so a node now also refuses to start if the catalog has its name at another address.

**Test.** `ReplicationTest.aNodeAtAnotherAddressCannotEndTheRunOfItsNamesake`, run only with the fix.

**Rerun.** `operator/removed-node-evicts-successor`: exit 0 already before this change.

**Cost.** A node whose address was edited in `cluster.yaml` is refused. It used to start where nobody could reach it.
