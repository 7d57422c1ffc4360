# Renaming a key column sent rows' later events to other partitions

**Found by** a model tester of feeds. An insert and its update could be read in either order.

**Cause.** The partition was a hash of the key's JSON, with the columns' names in it.

**Fix.** The hash uses the names that the columns had when the table was created, or its key last got another number of columns. A first fix began anew at every rebuild, and a model tester showed that this parted a rebuild's delete from its insert. Hashing values alone would have moved every row of every topic at the upgrade.

**Test.** `FeedsTest.aRowStaysInItsPartitionThroughARenameOfItsKey`.
