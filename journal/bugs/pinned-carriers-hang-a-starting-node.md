# A starting node hung with every carrier pinned

**Found by** the test suite, once: a memory node fell silent during a restore, and stayed so.

**Cause.** A virtual thread that waits for a monitor while it loads a class keeps its carrier. All 24 carriers did, as the node opened its copies, and the control loop waited behind them. The monitor,
the JDK's list of cleanables, had no owner in the dump. We infer that it was next due to a virtual thread that had given up its carrier and could get none.

**Fix.** `CarrierWatch` starts a virtual thread every 2 s. If the last has not run, it doubles the carriers, and takes that back once one has.

| Other way | Why not |
| --- | --- |
| Load every class at the start | Seconds of start-up, and any other pinning would do the same |
| Always have more carriers | Some number of copies would still fill them |

**Test.** `CarrierWatchTest` pins every carrier in a class's initializer. The hang itself was not reproduced.

The first version took 256 ticks to work, since the scheduler looks for a new carrier only when a queue was empty or grows. So each probe now comes from a new thread.
