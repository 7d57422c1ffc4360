# A recovery took a slow node for an absent one

A model reviewer of the test suite found it by reading, as a cause of `RecoveryTest` failing on a busy machine with "the catalog has moved on since the recovery was planned".

Nodes had 2 s to say how far they had followed the log, once for the plan and again as it was carried out. A node that was late the second time changed what would be kept.
One that was late both times could not object to a folder that is too old.

A node now has 15 s. One that is down refuses at once, so only a paused or cut-off node costs that time, twice for a recovery. If an engine node answered the plan and is then silent,
nothing is recovered, and the error names it. A node that is silent for the plan is named there, as before.

Test: `WitnessesTest`.
