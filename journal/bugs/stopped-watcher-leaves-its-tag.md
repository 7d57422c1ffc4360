# A standby's watcher that was stopped left its tag on the primary

**Found by** `StandbyTest`, which compares the two sites' tags.

**Cause.** `standby`, `cluster promote` and `cluster down` killed the watcher. If it was taking a snapshot, that backup's tag refused `PURGE` and `TRUNCATE HISTORY` on the primary for up to 4 minutes.

**Fix.** The watcher is told to end, and drops the tag as it does (`PinCloser`). So does `standby` at Ctrl-C. The tag of `backup` still stays, since that can resume.

**Test.** `StandbyTest.aStandbyPastItsBoundSaysSoAndStartsAgainByItself`.

**Cost.** If the primary goes silent during the snapshot, stopping the watcher takes up to 10 s.
