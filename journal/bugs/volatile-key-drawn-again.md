# A volatile key was drawn again for the output

**Found by** a model tester of clients.

**How it showed.** `SELECT floor(random() * 20) k, count(*) ... GROUP BY k` gave groups wrong and repeated labels. So did `DISTINCT ON`. Percentiles and ordered aggregates sorted by one draw and gave another, and each function of one window saw its own order.

**Cause.** Each binding of a call has its own number, so a select item never matched its key. Where they did match, two operators each computed the value.

**Fix.** Keys are matched without those numbers, and an item that `GROUP BY` names is bound only once. The keys of `DISTINCT ON` and windows (`DrawnKeys`), and what an aggregate both takes and sorts by, become columns first.

**Test.** `VolatileCallsTest.aValueThatIsGroupedOrSortedByIsDrawnOnce`, and three more places in `DrawAgreementTest`.
