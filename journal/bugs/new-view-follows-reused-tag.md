# Anyone could move the tag that a view reads

**Found by** the model tester of the clients.

**How it showed.** Once the owner had dropped a tag that a view names, another user made a tag of that name, and so chose which
version the view showed.

**Cause.** The view kept only the name, and DROP TAG did not look at views.

**Fix.** A view records its tags, which then refuse DROP TAG with 2BP01. A tag's owner may drop such a view, so that nobody can
keep a tag alive against them.

**Not enough.** The first fix of bug 21 let the tag move, and checked only that it led to the same table.

**Test.** `ViewsTest.aTagCannotBeDroppedUnderAViewButItsOwnerMayDropTheView`, seen to fail first. `view-follows-reused-tag` exits
0.

**Cost.** A new component in format 2. A format 1 view gains this only when it is replaced.
