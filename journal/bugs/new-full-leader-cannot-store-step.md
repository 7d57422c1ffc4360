# A leader with a full disk stopped every commit after a step of the clocks

**Found by** the model tester of the fix that [stores such steps](28-clock-steps.md), which caused it.

**How it showed.** The leader's disk was full, and its clock and one other stepped by 2 s. Every write got 40003 until there was room, while the leader showed as `up`.

**Cause.** It could not store the step, so it had no time to stamp with. It therefore appended nothing, and never met the full disk in its log, which would have ended its lead.

**Fix.** A leader whose disk refuses a step hands over (`SlowDiskWatch`). Stamping by a step that is not stored was rejected, since the others may not have stored it either.

**Test.** `ClusterClockTest.aMemberThatCannotStoreAStepHasNoTimeAndSaysWhy` needs the fix to compile, and covers only the signal. The handover itself was seen on real processes alone.

**Rerun.** The find exits 0: a commit follows after 1 s.

**Cost.** One election. If every member's disk is full, the lead goes round every 10 s.
