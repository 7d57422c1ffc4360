# Among one delta's events, a name meant two tables

**Found by** a model tester of feeds, with a rebuild and a swap of two followed tables' names in one delta.

**Cause.** Each table's events were sent in turn, so the first had taken its new name while the second's deletes still used it.

**Fix.** All events under old names come first, then every `columns`, and then the rows under the new names.

**Test.** `FeedsTest.aNameMeansOneTableBeforeADeltasColumnsAndOneAfterThem`.
