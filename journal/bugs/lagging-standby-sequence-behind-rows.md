# A standby that was promoted far behind had a sequence behind its rows

**Found by** a model reviewing [an earlier fix](sequence-repeats-after-restore-or-failover.md). The promoted cluster gave out numbers that its own rows had.

**Cause.** A page of the stream had the primary's latest counters, and those that its own commits lost. It lacked one that was dropped, restarted or set back beyond the page. A report of progress within a long page also stored the latest counters. And a standby set a counter back in a later entry than its event, so a backup from that standby did not record the old value.

**Fix.** The member reads the definitions beyond the page, and gives each counter as it stood before its next loss (`LostCounters`). Reports of progress take the counters of their batch. The entry of a `setval` carries the new value. This needs version 4.

**Test.** `ReplayedDefinitionsTest.soItHasIfTheSequenceWasSetBackBeyondThatPage` and `soHasABackupThatIsTakenFromAStandby`. The report of progress has none.

**Cost.** A member reads all definitions that a reader lacks once, and keeps their lost counters on its heap while that reader is behind.
