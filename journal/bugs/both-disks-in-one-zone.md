# Both disks of a commit could be in one zone

**Found by** reading: the manual said that a commit waits for two machines "in any zones".

**How it showed.** A large stage goes to the disks of a shard's first two holders, and nothing kept those apart. Losing their zone before another holder's checkpoint lost an
acknowledged delta. So could a release to two slow copies of one zone, a move that left a shard in one zone, and a commit whose entry only two members in one zone had.

**Cause.** Five places each counted machines for themselves, and only placement knew of zones.

**Fix.** All of them ask `FailureDomains`, and the leader asks `LogZones` before it answers a commit. See [the design](../two-zones.md).

**Test.** `ZoneLossTest` and `ZonesTest`. The simulation and the fault test each lose a zone with its disks.

**Cost.** A cluster of two zones takes no writes while one is away.
