# A cursor on a dropped view read on by the rights of the next view

**Found by** the model tester of the clients.

**How it showed.** A user had a cursor on the newest view. That was revoked and dropped, and another was made and granted to them. `FETCH` gave all the old view's rows.

**Cause.** A dropped view's id passes to the next, and a running query checked its rights by id alone.

**Fix.** It also checks that the id still has its name. Before version 4, which uses no id twice, a view that is made and granted again under the same name counts as replaced, which does not stop a cursor.

**Test.** `RightsTest.aReadOfADroppedViewStops...`, seen to fail first.

**Rerun.** The find exits 0 on real processes.

**Cost.** None.
