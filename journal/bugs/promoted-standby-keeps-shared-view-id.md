# Two views kept one id on a standby that took over during an upgrade

**Found by** a model tester of the operator's tools. A grant on one view opened the other.

**Cause.** A standby leaves the repair of ids to its primary's upgrade. One that was upgraded first, and then promoted, never replayed that.

**Fix.** From version 4 a promotion and a restore separate the views too.

**Test.** `RepairsTest.aFollowerThatTakesOverBeforeItsPrimarysUpgradeGivesViewsIdsOfTheirOwn`.
