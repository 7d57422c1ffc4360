# `load --watch` saved half of a file that its writer had paused over

**Found by** a model reviewing the limits, and again in a container.

**Cause.** A file that was quiet for a second, with no writer in sight, was taken for whole. So was any whose ctime was past its mtime.

**Fix.** The guesses are gone. A delivery [needs a proof](../watching-a-folder.md#knowing-that-a-file-is-whole): a rename that a loader saw, a marker file, or Parquet's end.

**Cost.** A text file that is renamed in while no loader listens waits for its marker, or for `--assume-whole`.

**Tests.** `IntakeTest.halfOfAFileThatWasNeverSeenToGrowIsNotSaved` and `whatIsWrittenInPlaceHoldsBackLaterOnesUntilItIsMarkedOrRenamed`.
