# A TIMESTAMPTZ array literal was read in UTC

**Found by** the model testers of the clients and of SQL beside PostgreSQL.

**How it showed.** In Oslo's zone, `DELETE ... WHERE at = ANY ('{"2027-01-05 12:00"}')` took the row of 13:00.

**Cause.** `Constants.fold` parsed literals while planning, in UTC. It left out TIMESTAMPTZ, but not its array.

**Fix.** The change to format 2 had already left both to run time, in the session's zone. The other places that parse in UTC read
stored defaults, which carry their offset.

**Test.** `TimeZonesTest.anArraysElementsAreInTheSessionsZone`, seen to fail with the old condition put back.
`timestamptz-array-ignores-zone` and `zone-in-array-literal` pass on real processes.

**Cost.** None.
