# A held cursor outlived a REVOKE in the transaction that dropped its view

**Found by** a model's review of an earlier fix.

**How it showed.** After `BEGIN; REVOKE ...; DROP VIEW ...; COMMIT`, `FETCH` gave the saved rows.

**Cause.** A node remembered the rights as they were last committed, and the commit showed only the drop.

**Fix.** `LastGrants` follows each open write, and keeps the rights that it had left as it dropped a thing. Where a node has not seen that, only the owner goes on.

**Test.** `WithheldRightsTest.aHeldCursorEndsWithARevokeInTheTransactionThatDropsWhatItRead`.

**Cost.** A standby is sent only the results of definitions, so there any drop ends the held cursors of other users than the owner.
