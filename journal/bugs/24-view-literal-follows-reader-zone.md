# A view's rows depended on its reader's time zone

**Found by** the model testers of the clients and of SQL beside PostgreSQL.

**How it showed.** A view with `issued < '2027-02-01'` summed to 120, 100 and 123 in three zones.

**Cause.** A TIMESTAMPTZ literal was read at run time, in the zone of whoever ran it.

**Fix.** It is read while planning, in its writer's zone, which a view records. That covers arrays and `AS OF`. As in PostgreSQL,
a prepared statement now keeps its instants, and a bad literal fails even if no row reaches it.

**A slip.** The first version read the literal of `at = ANY ('{...}')` as one instant while it chose the types, and gave 22007. The
case `zone-in-array-literal` showed it, and a line of `queries.sql` now holds it.

**Test.** `ViewsTest.aTimeInAViewIsInItsWritersZone`, seen to fail first. `view-literal-follows-reader-zone` and
`zone-of-literal-in-view` pass on real processes.

**Cost.** A new component in format 2, and a cached plan for each zone. A format 1 view did not record its zone, and nothing can
recover it. Following the reader's let them move a bound and see hidden rows, and assuming UTC would silently change answers. So
where the zone matters, a reader who is not its owner or a superuser is refused outside UTC until the view is replaced
(`aReaderCannotMoveTheTimesInAViewOfFormat1`, seen to fail first). One written in another zone is still off by that offset in UTC
(`aTimeInAViewOfFormat1IsInItsWritersZone`, expected to fail).

**Why no fix is left.** Format 1 kept only a view's text, columns and tables, and had no events. So the same statement, sent from Oslo and from UTC, left the same
stored view, and whatever is answered is wrong for one of the two. Refusing such views in UTC too would break those that were written there, which is the default.
