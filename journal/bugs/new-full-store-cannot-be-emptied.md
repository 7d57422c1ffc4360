# A cold store that took no new file could never be emptied

**Found by** the model tester of the operator's tools, on a file system that was out of inodes. PURGE deleted nothing, for ever.

**Cause.** Each deletion first leaves a new owner's mark, which keeps a fork of the cluster from deleting, and a mark is a file.

**Fix.** A store has two marks from its first claim on. If the new one cannot be put, the older is deleted to make room.

**Test.** `ColdScrubTest.aStoreThatTakesNoMoreFilesCanStillBeEmptied`, which failed before.

**Cost.** One more entry at the first claim. A store that refuses an empty file even then, as a bucket far over its quota may, needs room made first; deleting without a mark was not accepted.

**Rerun.** The find exits 0 on real processes.
