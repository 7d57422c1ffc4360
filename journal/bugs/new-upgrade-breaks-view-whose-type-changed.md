# The upgrade broke a view of NULLIF over a date and a timestamp

**Found by** the model tester of the operator's tools.

**How it showed.** Every read of the view gave 42703.

**Cause.** The fix of `30-nullif-type` changed the result's type, and a view is refused if its query's types differ from the
stored ones.

**Fix.** In a view of format 1, a date or a timestamp is cast to the type that was stored. A view that computes another type from
such a value, such as an interval, must be made again, as the changelog says.

**Test.** `ViewsTest.aViewOfFormat1KeepsTheType...`, seen to fail first.

**Cost.** None.
