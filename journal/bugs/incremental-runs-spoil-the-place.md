# Failed or overtaken incremental runs spoilt their place

**Found by** a model tester of interrupted backups and standbys. Their files filled the disk for good. And a slow run's files were deleted, after which its increment made `restore` refuse the place.

**Cause.** Only the second success after a run deleted its files, and took it for dead.

**Fix.** A run that fails deletes its own, and one that finds the disk full deletes all unfinished ones and tries again. A run reads its files back before it writes its increment, and starts again if it has been overtaken.

**Test.** `IncrementalBackupTest.theFilesOfFailedRunsLeaveRoomForTheNext` and `aRunThatTwoOthersOvertakeSucceedsToo`.
