# A drop hid a REVOKE from a held cursor

**Found by** a review of an earlier fix.

**How it showed.** After `REVOKE` and then a purge or `DROP VIEW`, `FETCH` gave the saved rows.

**Cause.** A thing that had gone was not checked at all.

**Fix.** A node remembers the last rights on the 10,000 things that it has most lately seen go (`LastGrants`), and the cursor is checked against those. If they are unknown, only the owner and superusers go on.

**Cost.** A `REVOKE` in the same transaction as the drop needed [another fix](revoke-beside-drop-spares-held-cursor.md).

**Test.** `WithheldRightsTest.aDropDoesNotGiveAHeldCursorItsRightBack`.
