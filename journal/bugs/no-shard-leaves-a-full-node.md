# No shard moved off a node that filled

**Found by** `FullNodeTest`, written for a known limit. Its copies lagged without end.

**Cause.** Room was only asked of a node that was to get a copy.

**Fix.** The balance first relieves each node whose disk is into its reserve, counting the copies that are already leaving. A receiver must be left with a third of its copies' size beyond that reserve, so shards do not go back and forth.

**Test.** `FullNodeTest.aShardMovesOffANodeWhoseDiskIsFull`, which had been expected to fail, and `PlanTest.aMachineThatFillsGivesUpOnlyWhatItMust`.

**Cost.** Shares are then uneven, and a shard may be on three machines instead of four.
