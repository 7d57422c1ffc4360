# After a recovery, an emptied engine node never healed

**Found by** the model tester of the operator's tools.

**How it showed.** The surviving member had missed the release of a stage. An emptied node stayed at delta 0: "no peer has the rest of write N".

**Cause.** The recovered state listed the change as pending, though every node had deleted its stage. The empty copy waited for the stage,
and the release waited for that copy.

**Fix.** A change from before a recovery is released once two machines have checkpointed it, and the copies behind it then fetch from a peer.
A copy also replays its redo log up to there: the test showed that small changes which only redo logs still held were otherwise on no node at all.
Where running nodes supply the missed entries, the release is not lost in the first place.

**Test.** The table `staged` in `RecoveryTest.theDeltasThatAreKeptCanBeReadThoughLostEntriesMovedTheirData`. It was seen to fail without
the replay. The earlier release was not seen to fail on its own.

**Rerun.** `operator/recover-empty-node-never-heals`: exit 1 before, exit 0 after.

**Cost.** After a recovery a slow copy may catch up from a peer where it could have used a stage.
