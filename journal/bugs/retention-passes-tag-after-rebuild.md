# After a rebuild, retention passed a tag

**Found by** a model tester of history.

**How it showed.** `retain_history` deleted the deltas after a rebuild, though an older tag should have stopped it.

**Cause.** A tag names the generation that holds its delta, and retention looked only for tags of the generation in hand.

**Fix.** The policy, and the rule that checks it, count the tags of every generation. `sys.tags` lists the table under its present name.

**Test.** `GenerationsTest.retentionStopsAtATagFromBeforeARebuild`.
