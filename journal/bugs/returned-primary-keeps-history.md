# An old primary that returned after a failover kept history that its successor had deleted

**Found by** a model tester of interrupted backups and standbys. Its `oldest_delta` stayed at the failover, whatever `retain_history` said.

**Cause.** A promotion drops the former standby's consumer only if the primary answers. That consumer stayed, and nothing moved it.

**Fix.** `standby` drops it as it makes the site follow (`Standby.attach`).

**Test.** `SiteChangesTest.aPrimaryThatReturnsHoldsNoHistoryForItsSuccessor`.
