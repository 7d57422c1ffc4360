# A restarted node warned of copies being rebuilt when none was

**Found** in a run on 64 machines.

**Cause, by reading.** A copy that has only had small writes may never have checkpointed. It opens at delta 0 and replays the redo log, and any copy at
delta 0 behind the released stages was called `rebuilding`.

**Fix.** Only a copy that says it is being rebuilt is called so. The other is `lagging`.

**Test.** `ProgressTest`, run only with the fix. The run on 64 machines was not repeated.

**Cost.** None.
