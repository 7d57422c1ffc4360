# A former gateway's late settlement could spoil a committed stage

**Found by** a model tester of storage, by reading. It was then shown on one node, but not on real processes.

**Cause.** A sealed stage took any chunk that settles a write, and was cleared by a seal with another manifest of as many chunks. A gateway that paused in `COMMIT` could send either after the write was resumed and committed elsewhere.

**Fix.** A stage that was sealed with such chunks, or is sealed and known to have committed, takes no new chunk and ignores other manifests.

**Test.** `StageServerTest.aFormerGatewaysLateSettlementDoesNotSpoilASettledStage`.

**Still open.** A node that restarts forgets which stages were sealed. The holders that did not restart keep theirs.
A model reviewer also found, by reading, that finality is checked only as a request enters. A seal that is already fetching can still clear the stage, and a chunk that is already being appended can still join it. Neither has a test.
