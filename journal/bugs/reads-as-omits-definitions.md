# A lookup need not have heard of a new view, tag, type or sequence

**Found by** a model reviewer, by reading. No wrong answer is known, since every definition also replaced the rights.

**Cause.** `CatalogState.readsAs` compared only the parts that it listed.

**Fix.** It compares those too.

**Test.** `ReadIndexTest`, which also fails for a part of the state that nobody has classed.

**Cost.** None.
