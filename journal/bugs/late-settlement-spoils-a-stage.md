# A former gateway's late settlement could spoil a committed stage

**Found by** a model tester of storage, by reading, and its races by a model reviewer of the first fix. A model tester of clients' records then showed one on real processes: an acknowledged delta was never applied, and its shard could not be read.

**Cause.** A gateway that paused in `COMMIT` can send its settled rows, or ask for a seal, after the write was resumed and committed elsewhere. A stage with a chunk too many is never applied.

| What a node did | What it does now |
| --- | --- |
| A sealed stage took any chunk that settles a write | One that was sealed with such chunks, or is sealed and has committed, takes none |
| A seal with another manifest of as many chunks cleared the stage | No seal removes a chunk. Only a commit's manifest does |
| A seal that was already fetching added chunks to a stage that had become final | Each fetched chunk is checked as it is stored |
| A chunk that was being appended joined the stage after its seal | A shard is not sealed while a chunk beyond the manifest is arriving (`Stage.admit`) |
| A restart forgot which stages were sealed | A stage that is read back after its commit counts as sealed. No later commit can count on the earlier run |
| A commit that needed no settling met late settled rows | They are left out as it is applied (`ShardStage.matchesCommitted`) |
| A copy with a chunk too many never fetched the right ones | It clears its stage and fetches them |

**Test.** `StageServerTest.aFormerGatewaysLateSettlementDoesNotSpoilASettledStage` and `FormerGatewayTest`.

From version 4 a resumed write also [discards the earlier settlements](resumed-commit-fails-after-settlement.md).

**Cost.** Before that version, a node that has the former gateway's settled rows does not seal the shard for another. Clearing such a stage would leave the wrong chunk in its files, for a restart to find.
