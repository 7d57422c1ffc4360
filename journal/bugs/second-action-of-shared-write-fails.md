# A shared write's second action could not read the stage

**Found by** `LoadingTest.replacingATableChangesNoRowThatItsFileHas`.

**How it showed.** A delete that cascaded twice into one shard waited for all of `max_wait` at `COMMIT`, and got 55000.

**Cause.** The stage was read with the first action's rows, and compared with the sums from before them.

**Fix.** A frozen write keeps its bound with its sums, and is frozen again after each action. An action passes over the rows of the write's
statements, but not over those of earlier actions.

**Test.** `WritePartsTest.severalActionsFollowADeleteIntoOneRowAndOnFromThere`.

**Cost.** None.
