# `load --watch` lost the rest of a file silently if it was restarted

**Found by** a model reviewing [an earlier fix](watch-saves-half-a-file.md).

**Cause.** A file that may have been written in place is watched for growth after it is saved, but that list was only in memory.

**Fix.** At first the list became a file. It is gone now, since such a file is [no longer saved](watch-saves-half-a-file.md).

**Test.** `IntakeTest.aRenameCountsAfterARestartUnlessTheFileHasChanged`.
