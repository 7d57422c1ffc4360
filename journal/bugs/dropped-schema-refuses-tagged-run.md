# Dropping a schema refused an old delta to a user who could not use it

**Found by** a model tester of clients, in code that was never released. A name that had meant `public.rate` got 42501 at an old delta, once an earlier schema of the path was dropped.

**Cause.** A read of an old delta searched every dropped schema, whatever its kept rights said.

**Fix.** It passes over one on which the user had no `USAGE`, as it did while that existed.

**Test.** `TableIdentityTest.anOldDeltaPassesOverADroppedSchemaThatTheReaderCouldNotUse`.
