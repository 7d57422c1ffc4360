# A list of keys held all its long rows at once

**Found by** `LargeRowsTest`, written for a lead.

**Cause.** The host sized each step by the rows so far, and the engine gave all that it was asked for. After short rows that could be 256 of 8 MB.

**Fix.** A lookup may answer only its first keys, once their rows pass about 9 MB (`FoundRows`). All eight engines, the stages and cold history do so, and the host asks for the rest.

**Test.** `LargeRowsTest.longRowsThatFollowShortOnesInAListOfKeysAreNotAllHeldAtOnce`, which had been expected to fail, and `aLookupOfManyLongRowsAnswersOnlyTheFirstKeys` in the contract of every engine.

**Cost.** In ClickHouse, a lookup of several keys in a shard of over 4 MB first asks for their sizes. Not measured.
