# The one right copy of archived history lost it in a move or a rebuild

**Found by** a model, going through the limits.

**How it showed.** A wrong `row` engine archived history while `column` was down. `column` returned and kept its own versions, as it should. They were lost all the same
if its copy then moved, or if it returned behind while the cold store was away.

**Cause.** A new copy took only the versions above the horizon, and a catch-up that could not reach the store became a rebuild.

**Fix.** Where a range is unwitnessed, a new copy takes all that any holder still keeps of it. A copy that has versions of such a range waits for the store.

**Test.** `ScrubTest.thatHistoryMovesWithItsCopy` and the one after it, both seen to fail.

**Cost.** That copy lags until the store is back. A rebuild of such a table first asks the holders for their floors.
