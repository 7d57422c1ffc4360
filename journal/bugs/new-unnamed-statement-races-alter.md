# An unnamed statement that races with ALTER TABLE gets 0A000 (open)

**Found by** a model tester, as a lead.

**How it shows.** `SELECT * FROM t WHERE n = $1`, never prepared by name, now and then gets "cached plan must not change result type" while a column
is being added. It has changed nothing. pgJDBC tries again by itself outside a transaction block.

**Cause.** Parse describes the columns of one delta, and Execute reads at a later one. PostgreSQL holds a lock from the one to the other, and
readers here take none.

**Why it is open.** No fix was tried. The description may have been sent by then, so Execute cannot just plan again. It would have to read at Parse's
delta, which is right only if the client sent both before it could know of a later write. That changes how reads choose their delta, and there was no
time to test it.

**Test.** `DefinitionsTest.anUnnamedStatementIsAnsweredThoughAColumnIsAddedJustAfterItsParse`, expected to fail.
