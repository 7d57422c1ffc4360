# A view's reader learnt hidden rows from errors

**Found by** the model tester of the clients and rights.

**How it showed.** `... OR charge < 7000 OR 99999::smallint = 1` failed or not by a hidden row's charge. On a UNION ALL view, `ref
= 17` failed and quoted a hidden value.

**Cause.** The barrier let through any cast of a constant, though it may fail at run time. And a branch's own cast was copied into
the reader's condition, which then moved below the view's join.

**Fix.** Both places take only casts that cannot fail (`Casts.cannotFail`). Also, an error about data that comes from under a
barrier keeps its SQLSTATE and loses its text, since a view's own condition can fail on a hidden row too.

**Wrong guess.** Two of the tests first passed without the fix: their view filtered by an equality, whose keys the join sends to
the scan ahead of other conditions.

**Test.** The last three tests of `ViewsTest`, seen to fail first. `view-barrier-oracle` and `view-union-shows-hidden-value` exit
0.

**Cost.** Through another user's view, comparing a TIMESTAMPTZ with a DATE is now done in the gateway. Time and memory limits
remain a side channel, as in PostgreSQL.
