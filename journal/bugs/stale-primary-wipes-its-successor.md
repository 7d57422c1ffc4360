# `standby` from a stale primary emptied its successor

**Found by** a model tester of interrupted backups and standbys. After a switch and a failover back, the same command, run again, fenced the live site, deleted its data and made it follow the old one.

**Cause.** `Standby.attach` looked only at the source's record of having taken over from the target, however old that was.

**Fix.** The source must have taken over after the target's own last promotion. Both are places in the target's stream, so no clock is compared. A standby of the live site is spared too, by the promotion among its events. A stopped former primary is also fenced before its gateways start.

**Test.** `SiteChangesTest.aStalePrimaryCannotMakeItsSuccessorFollowIt`.
