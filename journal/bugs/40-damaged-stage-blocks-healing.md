# A wiped node never healed if its only peer's stage was damaged

**Found by** the model tester of the core's open leads. One shard stayed `lagging` with "no peer has the rest of write", though the peer had every row.

**Cause.** Changes after the last release could come only from stages, and the release waited for the wiped node.

**Fix.** When no peer has a stage, the copy takes that one change from a peer's engine, as it does for released changes (`CatchUp.over`).

**Test.** `LastCopyTest.aWipedCopyHealsFromItsPeersEngineWhenNoStageIsLeft`, which failed before.

**Cost.** A copy that cannot fetch a stage also asks for a scan at each try.

**Rerun.** The find exits 0 on real processes.
