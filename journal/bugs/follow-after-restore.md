# After a restore, `follow` to Kafka could not go on

**Found by** a model tester of feeds. It stopped with 72000, and the topic kept a void insert.

**Cause.** Kafka's stored position lay in the gap, and was taken as it was.

**Fix.** The follower reads from the catalog's position up to Kafka's. If a gap holds that, it goes on from before the gap, so the topic gets `recovery`.

**Test.** `RecoveryTest`, in `sentToOneThatHas`.
