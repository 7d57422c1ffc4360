# Queries queued behind one that waited for a move of history

**Found by** a model, as the cost of [another fix](new-archive-refused-on-small-node.md).

**Cause.** A large query waited at the head of the line for turns that a move had borrowed, and nobody could pass it.

**Fix.** `Turns` knows what it has lent. Whoever needs more than the rest lets the others pass. Nothing more is lent meanwhile, and it is first again once the loan is repaid, so it cannot starve.

**Test.** `RunningScanTest.aSmallQueryDoesNotWaitForAMoveOfHistory`, which had been expected to fail, and the next.
