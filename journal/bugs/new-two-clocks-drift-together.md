# Two clocks that drifted together raised no doubt

**Found by** a model's review of the design.

**How it would show.** Two of three members' clocks move by under a second in each round. The stamps follow them any distance, and a read by time gives the wrong delta.

**Cause.** A member compared the agreed time only with the round before.

**Fix.** It is compared with the last time that every clock showed it, in [the catalog's rules](../doubts-in-the-log.md).

**Test.** `ClockDoubtsTest.twoClocksThatDriftTogetherRaiseADoubt`, from 20 to 900 ms a second, and `slewingRaisesADoubtOnlyIfMostClocksTakeIt`. The first fails if each reading is compared only with the one before.
