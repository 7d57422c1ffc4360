# Rehearsing the upgrade on a copy destroyed the original's cold history

**Found by** the model tester of the operator's tools. A `cp -a` copy of a cluster of format 1 was started first under the new release. It claimed the
store, and its PURGE deleted the original's files.

**Cause.** A store with no mark went to whoever came first, and format 1 left neither marks nor inodes. The guard for PostgreSQL and Valkey had the same gap.

**Fix.** A copy that keeps its files' times makes files that were born after their last change. A node with such an `identity` file does not make its cluster's first claim,
unless the store lies in the cluster's own folder. A `postgres` or `valkey` node with such claims treats its server as the original's.

**Tests.** `CopiedClusterTest.aCopyOfAFolderOfFormatOneIsKnownByItsFilesTimes` failed before. `ColdScrubTest.aCopyOfAClusterIsNeverTheFirstToClaimItsStore` was not run against the old code.

**Cost.** A cluster whose data folders were all once moved that way needs one `touch`. A copy that resets times, or a file system with no time of birth, is not recognised.

**Rerun.** The find exits 0 on real processes.
