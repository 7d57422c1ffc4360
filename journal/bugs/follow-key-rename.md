# Renaming a key column sent rows' later events to other partitions

**Found by** a model tester of feeds. An insert and its update could be read in either order.

**Cause.** The partition was a hash of the key's JSON, with the columns' names in it.

**Fix.** The hash uses the names that the columns had when the table was created or last rebuilt. Hashing values alone would have moved every row of every topic at the upgrade.

**Test.** `FeedsTest.aRowStaysInItsPartitionThroughARenameOfItsKey`.
