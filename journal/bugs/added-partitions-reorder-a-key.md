# Adding partitions to a topic put a key's changes out of order

**Found by** a model reading the feeds beside Kafka's manual. In the test, a third of the ingested rows kept an older value, and `follow` sent a row's delete to another partition than its insert.

**Cause.** A key's partition goes by their number. `ingest` applied partitions as they were fetched, and `follow` took the number anew at each start.

**Fix.** `ingest` merges the partitions by their records' timestamps, which is the only order that Kafka keeps between them; it is as right as the producers' clocks. `follow` stores the first number with its position, and spreads rows over that many.

**Cost.** A partition that has a backlog and cannot be read holds up the others. Added partitions take none of `follow`'s rows.

**Tests.** `FeedsTest.theLaterRecordOfAKeyWinsThoughItIsInAnotherPartition` and `aRowStaysInItsPartitionWhenTheTopicGetsMore`.
