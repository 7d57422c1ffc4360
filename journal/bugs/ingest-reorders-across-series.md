# Over 64 partitions, `ingest` let a key's older record win

**Found by** a model tester of clients. In a topic that had grown from 80 partitions to 100, 36 of 300 keys kept their old value.

**Cause.** Each 64 partitions commit in deltas of their own, and the first 64 always went first.

**Fix.** The series take turns, as few as keep each row's and each partition's records in order (`SeriesOrder`). Where `ingest` does not read a row's key, as in most CSV, it goes by the record's key.

**Test.** `FeedsTest.soItDoesIfThatIsOfAnotherSeriesOfLabels`.

**Cost.** Records with neither kind of key take a delta at each change of series.
