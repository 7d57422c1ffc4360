# Running statements outlived the right that they needed

**Found by** the model testers of rights and of their open leads.

**How it showed.** An `INSERT ... SELECT` copied a table for a minute after `REVOKE`. An open read went on after its view was
given to an owner with no rights.

**Cause.** Only queries looked at their rights again, between batches of their result, and by the name of the view's owner at
planning.

**Fix.** Every run looks wherever it looks for a cancellation, and a change once more before it ends. A view reads as its present
owner. `RESTORE`, `REVERT` and `CHECK TABLE` record what they read too.

**Test.** `RightsTest.aChangeThatLosesItsRightToRead...` and `aReadOfAViewStops...`, seen to fail first. Both finds pass on real
processes.

**Cost.** Two comparisons a batch.
