# A held cursor finished its batch after a revoke

**Found by** a model tester of clients.

**How it showed.** After `FETCH 1` and a `REVOKE`, `FETCH 900` gave 900 rows.

**Cause.** Rights were checked only when the next block of saved rows was taken.

**Fix.** Every `FETCH` from a held cursor checks them.

**Test.** `IndirectRightsTest.aHeldCursorRefusesTheNextFetchAfterARevoke`.
