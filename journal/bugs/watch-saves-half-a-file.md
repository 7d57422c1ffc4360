# `load --watch` saved half of a file that another user or machine had paused over

**Found by** a model reviewing the limits.

**Cause.** A file that was quiet for a second, with no writer in sight, was taken for whole, even where no writer could have been seen.

**Fix, in part.** Such a file waits until it is renamed, if the system gave notice of a write under its name or the loader saw it change. A sequence that is exhausted also no longer sets a good delivery aside.

**Left.** A file that was written while no loader ran, or in one burst from another machine, has the same times as one that was renamed in the tick of its last write. Making both wait would stall deliveries that follow the manual.

**Cost.** Another user who copies files straight into the folder must now rename them.

**Tests.** `IntakeTest.whatAnotherUserWritesInPlaceWaitsUntilItIsRenamed`, `whatAnotherMachineWasSeenToWriteInPlaceIsNotSavedWhileItPauses` and `theClustersTroubleSetsNothingAside`. `halfOfAFileThatWasNeverSeenToGrowIsNotSaved` is expected to fail.
