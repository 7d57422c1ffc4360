# `CDT` under `America/Havana` was read as Chicago's

**Found by** a model tester, as a lead. `load --time-zone America/Havana` stored `2027-07-25 10:30 CDT` an hour late, and so did SQL in that zone.

**Cause.** An abbreviation with two meanings is accepted if the session's zone has its usual offset. Cuba's standard time has that of Chicago's summer time.

**Fix.** `CDT` agrees only with a zone's summer time, so it is refused there, as `CST` was. No other listed abbreviation meets such a zone.

**Test.** `CellReadingsTest.aTimeThatItsZoneLeavesInDoubtIsRefused`, seen to fail first, and `TimeZonesTest`. **Rerun.** Refused by a real cluster. **Cost.** None.
