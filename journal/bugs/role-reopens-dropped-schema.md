# A group could reopen a dropped schema's history

**Found by** a model tester of clients.

**How it showed.** A user without `USAGE` took a group's role, created the dropped schema again, and read its tables' old deltas.

**Cause.** The [check](dropped-schema-opens-history.md) asked only what the creating role would gain, though the new owner can give `USAGE` to anybody.

**Fix.** While any user is kept from those tables by `USAGE` alone, only the old schema's owner, the tables' owner or a superuser can create it again.

**Test.** `IndirectRightsTest.nobodyButItsOwnerCanOpenADroppedSchemasHistoryToAnother`.
