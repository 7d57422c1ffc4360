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

**A member that started after the step** had not seen it, and answered by the stamps once it led. A member now counts another's clock only after that one has told
it of the steps that it knows. `ClusterClockTest.aStepOfMostClocksStaysInDoubtWhileEachMemberIsRestartedInTurn` was seen to fail without that.
On real processes, a read after such a step and a restart of each member in turn missed a committed row before the fix, and gets 55000 with it.

**All members down together** forgot the step. Each now stores its doubts (`StepsFile`) before it stamps by a step, and every second while the dispute lasts. A stored dispute yields to a member
that has watched throughout. Otherwise it runs on until all clocks agree, and then stays for good. We rejected storing the clocks' offsets: after a restart they cannot show
which clocks have moved, and a bound taken from them would refuse as many later years as a clock had been wrong by. The first version also let a step back widen the doubt into the past.
`aStepOfMostClocksStaysInDoubtThoughAllMembersRestartAtOnce` was seen to fail without the file. On real processes the read gets 55000 after a restart of all three, with the clocks still wrong or put right.

**A member that was paused or cut off** during a step that was then taken back never learned of it, since it asked each member only once. Found by reading, and at the same time on real processes by the model tester of the core:
once that member led, a read by time missed a row, and `retain_history` deleted a version early. Members now ask in every round. `aStepThatWasTakenBackIsKnownToAMemberThatWasCutOff` was seen to fail without that,
and both of the tester's cases now pass.

**What is left, and why.** In both cases a read goes by `committed_at`.

- *Every clock steps alike.* No fix can give the true time. Take three runs: all clocks step a minute ahead; all were a minute behind, and are put right; all machines are
  paused for a minute, which stops their monotonic clocks too. Every reading of every clock, and every message, is the same in the three, so any code answers them alike.
  But a true time just after the step names different deltas in them. Refusing is the only answer that is never wrong, and nothing that happens later tells the runs apart, so it
  would refuse every later time, for good, after any correction or suspension. Clocks that were all wrong from the start would still be believed. Only a source of time outside the
  cluster helps, and that is what sets these clocks. `aReadAtATimeGoesByTheTrueTimeThoughEveryClockHasStepped` is expected to fail.
- *Most clocks step while all members are down.* That looks exactly like one clock stepping the other way, which must cost nothing. `aStepOfMostClocksWhileAllMembersAreDownIsInDoubt` is expected to fail.

**Cost.** After most clocks are put right, reads by time and policies by age cannot pass that moment until the last clock is right too, or its member is removed.
No restart ends a refusal any longer, and one of most members during a dispute makes it last. Each member sends one more small message a second to each other, and syncs one file a second during a dispute.
A backup does not hold the doubts, which is [an open bug](new-restore-forgets-steps.md).
