# Two backups into one place spoilt each other

**Found by** the model tester of the operator's tools.

**Cause.** Both runs saw an empty place, and wrote files of the same names. Likewise two runs with `--resume` could both find no seal: the first then
deleted the second's files as leftovers, and the second sealed a list of them.

**Fix.** A store has no "create unless it exists", so a run writes a note of its own first, lists the place, and withdraws if it has a rival. That guards
the start and the seal. A proposal for the seal holds the whole contents, so that any run can finish one whose author died.

**Not taken.** A file lock, which a bucket lacks. A tag in the catalog as the lock, which would block `--resume` for minutes after a kill.

**Tests.** `BackupTest.ofTwoBackupsIntoOnePlaceAtOnceOnlyOneIsWritten` and `twoRunsThatResumeOneBackupLeaveItWhole`, which failed before.

**Rerun.** The script of the tester is lost. The tests run against real nodes.

**Cost.** The contents are written twice, and read once more. A finished backup's format is the same.
