# `restore` waited twelve hours for a node that had died

**Found by** the model tester of the operator's tools, by reading.

**Cause.** A node that did not answer counted as one that was still building.

**Fix.** Two minutes of silence end the command. It says that the cluster is restored, and which node to look at. A rerun goes on waiting.

**Test.** `InterruptedCommandsTest.aRestoreDoesNotWaitOutItsHoursForANodeThatHasDied`, on real processes. It passes a shorter silence, so it did not run against the old code.

**Cost.** None.
