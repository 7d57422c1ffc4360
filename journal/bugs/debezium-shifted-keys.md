# Keys that shifted in one transaction lost rows

**Cause.** Under a deferrable key, `SET id = id + 1` creates row 2 before it deletes the old one. The delete took the new row.

**Fix.** `SharedKeys` [follows each key through its transaction](../debezium-tables-are-replicas.md#keys-that-two-rows-share).

**Test.** `FeedsTest.aTableEqualsItsSourceThroughSharedKeysAndRepeats`.
