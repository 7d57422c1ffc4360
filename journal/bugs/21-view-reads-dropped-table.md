# A view showed a dropped table's rows

**Found by** the model tester of the clients and rights.

**How it showed.** Under `SET delta`, a view read whichever table had its table's name then, with its owner's rights. A view over
a filtering view read an old table of that name unfiltered.

**Cause.** `Snapshot.resolve` went by name, and never looked at the ids that the view had recorded.

**Fix.** Inside a view a name means what it meant to its writer: a view stays a view, and a table of another id gives 42P01.

**Test.** Two tests in `ViewsTest`, from `aViewNeverReadsAnEarlierTableOfTheSameName` on, seen to fail first.
`view-reads-dropped-table` exits 0.

**Cost.** None.
