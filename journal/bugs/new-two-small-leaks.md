# An ordered cold scan and `await_applied` left work behind

**Found by** the model tester who read the design. Neither was seen on real processes.

**Cause.** If the second part of an ordered scan failed to open, the first was never closed, and kept deleted files on the disk. After a cancel,
`await_applied` went on polling every node until `max_wait`.

**Fix.** The scan closes what it has opened. The poll looks at the statement's cancellation before each round.

**Tests.** `MergedScanTest` and `AwaitAppliedTest`. They use new entry points, so they were not run against the old code.

**Cost.** None.
