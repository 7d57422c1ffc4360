# `await_applied` passed over a copy that was never built

**What happened.** After `SET (engines)` had added an engine whose node was down, `await_applied` returned at once, though that engine had no row of the table. So it did for an absent copy that a release had passed over.

**Cause.** It did not wait for a down node's copy of a shard whose stages were gone, on the ground that every copy had applied those. `SET (engines)` takes no delta, and a release does not say whom it left behind, so the state could not tell.

**Fix.** Each shard lists the holders that are `behind` its released changes. The rules add new holders. The supervisor adds those that a release is about to pass over, and removes each once it reports that it has caught up.
The delta of the `SET` would not have done: nothing would say when the copy had been built.

The wait is now for a number of copies in each engine, and not for particular ones, which also ends waits for a move, or for the successor of a copy that is back. A release under pressure no longer waits for a copy that is `behind`, so neither does a commit.

**Why no test saw it.** The tests of absent nodes all waited for the last delta of a shard with stages. `AwaitAppliedTest` has each case now. Copies that were unbuilt when a cluster was upgraded are not listed.
