# Two rules answered differently from the last release at version 3

**Found by** a model, by reading.

**How it showed.** Another user's ingest label got 23505 from a new member and 42501 from an old one, and members remember their answers. A return to a savepoint whose edits no longer fitted was accepted by an old member and refused by a new one.

**Cause.** The first rule did not ask `entryFormat`. The second asked only after it had computed the branch's state, which can itself refuse.

**Fix.** Both ask first.

**Test.** `RefusalsOfFormat3Test`, seen to fail.

**Cost.** Until `cluster upgrade`, that label gets 42501 as before.
