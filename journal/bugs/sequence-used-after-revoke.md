# Another gateway used a sequence after REVOKE

**Found by** a model tester of rights.

**How it showed.** `setval` and `nextval` succeeded after the `REVOKE` was acknowledged.

**Cause.** The right was checked on whatever state the gateway had.

**Fix.** It is checked on a state that is at least as new as the statement.

**Test.** `WithheldRightsTest.aLaggingGatewayRefusesARevokedSequence`, seen to fail first.

**Cost.** A statement that uses a sequence waits once for the latest state, also for a default and with `CACHE`. The time has not been measured.
