# A step of 20 s in a member's clock moved stamps, and reads by time

**Found by** the model tester who checked clients' records against the promises, at the last release.

**One clock was already right** when it was rerun. Stamps come from the time that a majority agrees on, and retention also needs measured time
(`journal/clocks-and-two-supervisors.md`). We first took the bug for fixed, after one run of the checker.

**How it still showed.** In a second run one member's clock stepped 20 s ahead, and another's an hour. Stamps jumped 20 s, and 11 reads by time gave older data.

**Cause.** With no majority, the time went at once to the middle clock, though the manual said that it runs on.

**Fix.** While some clock still confirms the time and no majority agrees on another, it moves by at most 1 ms a round. Not moving at all would let members
with drifting clocks part without bound. A majority that steps by the same amount is still followed, as the guarantees say.

**Tests.** `ClusterClockTest.twoClocksThatStepByDifferentAmountsAreNoMajority`, seen to fail before. The cases of one clock now step by 20 s too, both ways.

**Rerun.** `record/checker` with the same seed and 13 steps: `RETAINED` held, and so did `REAL_TIME` under steps by different amounts. It failed for one read,
made while two of three clocks were both exactly an hour ahead. Stamps follow such a majority, and a read by time went by the stamps.

**Two clocks of three.** That looks exactly like two wrong clocks being put right, and a read by time is doubtful either way. It now gets 55000 until the third clock
has taken the step too, and still does if the step is taken back (`DisputedSteps`). We rejected keeping the old time while one clock shows it: a paused machine, whose
clocks both stand still, would then decide alone. The first version missed a step back, after which stamps go on from the latest one, before the step.
`WrongClockTest.aReadAtATimeIsRefusedWhereTwoOfThreeClocksSteppedAlike` covers both directions.

**What is left.** A step of every clock cannot be told from a correction or a suspension, and a member that starts after a step has not seen it. A read then goes
by `committed_at`. `aReadAtATimeGoesByTheTrueTimeThoughEveryClockHasStepped` is expected to fail.

**Cost.** After most clocks are put right, reads by time and policies by age cannot pass that moment until the last clock is right too, or its member is removed.
