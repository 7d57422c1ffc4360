# An error in a view's select list showed a hidden value

**Found by** the model tester of the clients.

**How it showed.** A view of `card::bigint % 10000` gave its reader the whole of a malformed card number in an error.

**Cause.** Only the view's rows were under the barrier. What it selects was computed above, and a view with no filter had none.

**Fix.** The selected values are computed under the barrier, and a view has one if any of them can fail.

**Test.** `ViewsTest.norDoesAnErrorInItsSelectList`, seen to fail first. The find passes on real processes.

**Cost.** Another user's aggregates over a view that computes run in the gateway. A value that is read can fail on a row that the
reader's own condition would drop, as under PostgreSQL's `security_barrier`.
