# Short queries of a large view ended a gateway

**Found by** the model tester of the clients.

**How it showed.** A thousand different queries of a view of 2,000 rows of `VALUES` ran a gateway out of heap. So did one
statement that used a large view 60 times.

**Cause.** The cache of plans, and a statement's memory, went by the statement's own text.

**Fix.** Each use of a view is charged to the client while it is planned, and adds to the plan's weight in the cache.

**Test.** `PlanCacheTest`. It needs the new parameters, so it was not run on the old code. The find passes on real processes.

**Named statements** kept plans that counted only for their text. They now count for their views too, also when planned again
(`ViewsTest.namedStatementsCountForTheViewsInTheirPlans`, seen to fail first).

**Cost.** Each named statement counts in full, though several may share one plan, so 53200 can come while the heap has room.
