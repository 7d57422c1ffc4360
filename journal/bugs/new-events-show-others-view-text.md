# `sys.events` showed the query of another user's view

**Found by** the model tester of the clients and rights.

**How it showed.** A user dropped their own table with `CASCADE`, and read the query of the view that went with it, literals and all.

**Cause.** The `drop_view` event belongs to whoever ran the statement, and always held the query.

**Fix.** It holds the query only if that user had a right on the view. The view's `create_view` event still has it.

**Test.** `EventsTest.droppingAnothersViewByCascadeDoesNotShowItsQuery`, seen to fail before.

**Rerun.** The tester's script: exit 0.

**Cost.** None.
