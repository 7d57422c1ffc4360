# A connection that had lost its role could change consumers

**Found by** a model tester of rights.

**How it showed.** `ALTER CONSUMER` and `DROP CONSUMER` succeeded for as long as it lasted.

**Cause.** Only `CREATE CONSUMER` checked that the user still had the role.

**Fix.** All three do, on the latest state.

**Test.** `WithheldRightsTest.aFormerMemberCannotChangeItsRolesConsumer`, seen to fail first.

**Cost.** Each waits for the latest state of the catalog.
