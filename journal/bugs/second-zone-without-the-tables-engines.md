# Writes stopped when a second zone lacked a table's engines

**Found by** the model that made commits wait for two zones. After a zone with only an analytic node was added, a table in `row,column` committed through that node. Its stages were never released, so its writes would get 55000 in the end.

**Cause.** A release needs copies in two failure domains, and placement chose only among the table's own engines. The same stall followed when a table's only nodes in a second zone, or on a second machine, stayed away.

**Fix.** The supervisor has such a shard [borrow a copy](../../docs/healing.md#what-a-commit-needs) in another built-in engine. Hosts, reads and the scrub already dealt with such holders, which `SET (engines)` leaves for a while.
The catalog's rules never borrow, so old logs replay as they did, and `CREATE TABLE` still refuses engines that are in one zone. Releasing the stages instead would have left acknowledged writes in one zone.

**Test.** `ZoneLossTest.stagesAreReleasedThoughANewZoneLacksTheTablesEngines` and the four after it.

**Cost.** One more copy of such a shard. For an absent node it is made only once stages pile up, so a restart costs none.

**Still open** if that zone has only real servers (`ZoneLossTest.soTheyAreIfItHasOnlyARealServer`). Nothing there can keep the table for good: a borrowed copy would show it to the server's own users, the stages would fill the node's disk,
and releasing them would leave acknowledged writes in one zone.
