# A real thread could derail a simulated world

**Found by** reading, after a test of `server/supervisor` failed once in CI. The output that was kept did not name the test.

**How it showed.** A task that met a monitor held by a real thread, such as the lock of standard output or of a reference queue, left its step unfinished. The world went on without it, or
failed with "the script was still waiting". The JDK then queued the task from another thread, which the world's queue does not allow.

That is the only source of chance that was found in those tests, but it is not proved to be what CI met: 48 runs of `PlanTest` and 200 of `ReleasesTest` passed before the fix.

**Fix.** `SimThread` waits for such a monitor within the step, so no simulated time passes and no random number is drawn.

**Test.** `SimWorldTest.aLockThatARealThreadHoldsForAMomentChangesNothing`.
