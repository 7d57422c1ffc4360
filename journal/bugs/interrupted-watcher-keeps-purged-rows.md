# A standby whose watcher was interrupted kept purged rows

**Found by** a model tester of the operator's tools. The site was restarted while it built its copies, and its snapshot and former cold files then stayed for good.

**Cause.** Only the watcher that had begun a new start deleted them.

**Fix.** Any watcher does once the new cluster follows, and so does a promotion.

**Test.** `KilledCommandsTest.aWatcherDeletesWhatAnEarlierOneHasLeft`.
