# Planning froze a gateway, and could not be timed out

**Found by** the model tester of the clients.

**How it showed.** As many statements over a view with 100,000 ids as the gateway had cores held up all others for seconds.

**Cause.** A statement gives way where it looks for a cancellation (bug 34), and neither the parser nor the planner did.

**Fix.** The parser looks each time it reads more text, and the planner every 4,096 steps.

**Test.** `PlanCacheTest.longPlanningKeepsLooking...`. It needs the new parameters, so it was not run on the old code. The find
passes on real processes.

**Cost.** None.
