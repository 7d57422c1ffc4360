# A member with one cut link ignored a step of the clocks that it was told of

**Found by** the model tester of the fixes to the core.

**How it showed.** The link between the two followers was cut while the leader's clock and one follower's stepped 15 s. The leader died and the link returned. Once the third member led, a read by time missed an acknowledged row.

**Cause.** It had heard one other clock, so it kept its time and saw no step. It still counted as having watched, and so dropped what the others told it.

**Fix.** A member has watched only if most clocks agreed in its last round (`DisputedSteps.sawMajority`).

**Test.** `ClusterClockTest.aMemberThatHeardOnlyOneOfTheSteppedClocksLearnsOfTheStep`, seen to fail before. **Rerun.** The find exits 0.

**Cost.** Such a member takes the step for one that was undone, so its times stay refused even if the last clock follows later.
