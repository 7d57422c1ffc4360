# The latest delta went back at a second failover

**Found by** a model tester of standbys. Of two standbys, the one promoted later got the lower numbers half of the time.

**Cause.** The jump was random.

**Fix.** It is the clock in microseconds, plus the lead that earlier jumps have given the numbers, plus 2⁴⁰ if they have jumped before. A first failover thus gives no lead, and a restore or a recovery that knows nothing of it passes it. Recoveries and restores keep that lead too. A standby that has missed two failovers in a row can still get lower numbers than the second: it knows of neither, and a jump of 2⁴⁰ that also grew with time alone would soon pass 2⁵³.

**Cost.** Two standbys that are promoted a minute apart, and both stay live, share numbers after 60 million deltas.

**Test.** `TwoSitesTest.ofTwoStandbysTheOneThatTakesOverLaterGetsTheHigherNumbers` and `aRestoreOrARecoveryThatKnowsNothingOfAFirstFailoverPassesItsNumbers`.
