# A few long reports froze a gateway

**Found by** the model tester of the protocol.

**How it showed.** With as many reports computing as the gateway had cores, `SELECT 1` and a COMMIT waited until one ended.

**Cause.** Statements run on virtual threads, which are never preempted.

**Fix.** A statement older than 0.1 s gives way every 5 ms, where it looks for a cancellation: it sleeps while other virtual
threads wait for a core, for at most a second.

**Tried and dropped.** `Thread.yield()` alone: the test still timed out, presumably because a carrier stays with a queue for as
long as the reports come back to it.

**Test.** `BusyGatewayTest`, seen to fail first. The find passes on real processes.

**Cost.** Long statements are slower on a gateway whose cores are all busy.
